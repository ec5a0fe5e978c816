# fiber-refuses-scheduler: without unwind tables, a suspended body seems to enclose its thread (open)

**How it showed.** Code built with `-fno-asynchronous-unwind-tables` gets `HF_INVALID` from `hf_run` while a fiber of its thread is suspended in a body.

**Found by.** A model reading the library's fixes.

**Cause.** Where the stack cannot be walked, [the thread's count of open bodies decides](bug-run-in-body.md). Release 0.2.0 had no such check. No fix was tried.

**Test.** The case `fiber-refuses-scheduler`, which is expected to fail.
