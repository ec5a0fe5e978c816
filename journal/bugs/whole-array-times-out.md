---
status: fixed
---
# whole-array-times-out: a long `Array::to_vec` blamed a healthy home

**How it showed.** A copy that took longer than the timeout ended `Unavailable`, although a walk of a whole collection has the timeout for each step.

**Found by.** A model testing the Rust client.

**Cause.** It was one read.

**Fix.** It reads 32 MiB at a time.

**Test.** `a_whole_array_is_copied_in_reads_of_a_bounded_length`.

**Cost.** The pipeline drains after each part.
