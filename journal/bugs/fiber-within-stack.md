---
status: open
kind: crashes
summary: Code without unwind tables gets `HF_INVALID` from `hf_run` while a body is suspended on a fiber whose stack is a local array of a caller.
workaround: Keep the unwind tables, allocate fibers' stacks, or use `hf_begin`.
tests: [`fiber-within-stack`](../../testing/cases/cases/fiber-within-stack.py)
---
# fiber-refuses-scheduler: without unwind tables, a suspended body seemed to enclose its thread

**How it showed.** Code built with `-fno-asynchronous-unwind-tables` gets `HF_INVALID` from `hf_run` while a fiber of its thread is suspended in a body.

**Found by.** A model reading the library's fixes.

**Cause.** Where the stack could not be walked, [the thread's count of open bodies decided](run-in-body.md). Release 0.2.0 had no such check.

**Fix.** An open body keeps a mark in its frame. Where the walk ends early, the rest of the thread's stack is searched for one. A fiber's mark lies on the fiber's stack.

**What is left.** A fiber whose stack is a local array of one of the callers has its mark among their frames (`fiber-within-stack`). Without tables, nothing shows where that array ends. Letting it pass would let a true inner section commit twice.

**Tried.** A mark that travels with the fiber: a body sets the unused bit 12 of the x87 control word, which `swapcontext` saves and restores. In a small C program with no tables, the bit was clear in the scheduler and set in a true inner section, for 16 ns a try.
But a scheduler that switches by `_longjmp` was still refused, and a body that reset its control word hid a true inner section, which would then commit twice in silence. Threads that a body starts also inherited the bit.
That changes every program's floating-point environment, and turns a refusal into a wrong answer, so it is not in the library.

**Tests.** The case `fiber-refuses-scheduler`; and `fiber-within-stack`, which is expected to fail.

**Cost.** Two stores for each try.
