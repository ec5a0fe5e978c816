---
status: fixed
---
# inner-throw-refused: an inner exception failed the whole section for no reason (fixed)

**Found by.** A model testing the C++ clients of 0.2.0.

**How it showed.** `Invalid` came after `to.insert(from.extract(key))` within the space, or after a `pop` that found nothing, once an inner section threw.

**Cause.** Before GCC 13.3 an inserted node handle never destroys its allocator, which went on counting as a borrower. And each writing operation on a collection counted as a change.

**Fix.** `insert` and `merge` correct the count. A `pop`, `remove` or `reprioritize` counts only if it found something.

**Cost.** None to speak of.

**Test.** `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner`.
