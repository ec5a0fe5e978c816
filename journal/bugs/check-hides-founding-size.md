---
status: fixed
---
# check-hides-founding-size: `restore --check` named a size that does not restore quickest

**Found by** a model, by reading the code.

**How it showed.** For a grown space it printed the present size, but the quick way of a restore needs the same size at the founding.

**Cause.** The point has both, and one was shown.

**Fix.** It also says what the space has grown from. There is no cost.

**Tests.** `the_check_of_a_grown_spaces_point_tells_the_size_that_it_was_founded_with`.
