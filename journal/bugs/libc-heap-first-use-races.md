---
status: fixed
---
# libc-heap-first-use-races: threads that made a program's first calls at once could abort it

**How it showed.** A C program with jemalloc, or a `malloc` of its own, attached from four threads at once. In a fifth of its runs glibc aborted it when they ended.

**Found by.** A model that tested the fix for [own-allocator-rewound](own-allocator-rewound.md), on real processes. That fix brought it.

**Cause.** The library takes its memory from the C library's heap, which is set up at its first use, with no lock. In such a program nothing had used it before, so two threads both set it up.

**Fix.** The library uses that heap once while it is being loaded.

**Test.** `threads_may_make_the_first_calls_of_a_program_with_its_own_malloc`. The race shows only now and then, so it also demands that the heap is set up before `main`.

**Cost.** None.
