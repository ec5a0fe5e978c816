---
status: fixed
---
# loop-becomes-memcpy: a loop of assignments saved local pointers

**Fixed.**

**How it showed.** A block ran `for (int i = 0; i < 12; ++i) to->stops[i] = from.stops[i];`, where each stop pointed to a string literal. At `-O2` it committed, and the next process crashed on the pointers. At `-O1` it was refused, as the guide promises.

**Found by.** A model that tested plain pointers, on real processes.

**Cause.** The pass knows a pointer by the type that is stored, and it looks at a twin after the optimiser. By then GCC had made a `memcpy` or a `memmove` of the loop, and those have [no type](local-pointers-in-space.md).

**Fix.** GCC may not replace loops by such calls in a twin that stores a type with pointers, through a pointer and in a loop.
Forbidding it in every twin was tried first. That made a block that builds a `std::vector<long>` some 30 times slower, so it was not kept.

**Test.** `a_pointer_to_the_processs_own_memory_is_not_saved`, in its case `one_that_a_loop_copies`.

**Cost.** In such a twin, every loop that copies or fills now calls the runtime for each element, and logs each one that is in the process's own memory. That holds for its loops over numbers too, and for what was inlined into it.
Other twins, and code outside blocks, are as before. These are whole blocks at `-O2`, the best of nine in each of two runs, on a busy machine:

| The block | Before | After |
|---|---|---|
| copies 131,072 pointers into the space in a loop | 20 to 27 ms | 37 to 49 ms |
| builds a `std::vector` of 131,072 null pointers | 0.5 ms | 16 to 21 ms |

`std::copy` is still one call, and is checked.
