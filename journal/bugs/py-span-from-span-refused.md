---
status: fixed
---
# py-span-from-span-refused: a span that another had filled could not be stored

**Found by.** A model comparing the code with release 0.2.0, where this works. The [refusal of swaps](py-shuffle-loses-structs.md) brought it.

**How it showed.** `x[:] = y` and then `z[:] = x` was a `ValueError`, if all were spans in the space. So was a swap by way of a spare span.

**Cause.** Such a span counted as replaced, so that `x[:], y[:] = y, x` would be refused.

**Fix.** That exception is gone. A store is refused where lists and NumPy differ, since a program may mean either. Here they agree: both leave the old `y` in `x` and in `y`.
No narrower refusal is right. `x[:], y[:] = y, x` makes the same calls as a program that copies `y` to a spare span, finds nothing to change, and copies it back.

**Cost.** That mistaken swap gets no error, as in plain Python.

**Test.** `test_spans_fill_each_other_as_lists_and_numpy_arrays_do`.
