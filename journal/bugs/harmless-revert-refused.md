---
status: open
kind: crashes
summary: An exception that leaves a plain section after a change to the space becomes `Invalid` if the section was the first in its thread to reach a function's `thread_local` constant. So it does if a `mutable` body has changed its own captures, and one of those is a string or a container.
workaround: Call `plain::undo_on_throw()` in the body.
tests: [`a_threads_constant_is_no_outer_variable`](../../crates/ffi/tests/suite/containers.rs)
---
# harmless-revert-refused: an exception is refused for a revert that nobody could see

**Found by.** A model that tested the fix of [throw-reverts-variables](throw-reverts-variables.md). 0.4.0 let these exceptions out. The test shows the first form.

**Cause.** Both are older memory that the undoing does revert. A `thread_local` has a plain flag and no guard call, so the runtime cannot tell its initialiser from an assignment. Nor does it know which blocks only a closure owns.

**What was tried.** A body that is trivially copyable now runs as a copy. To copy any other would run the program's constructors in each try, and some cannot be copied. The `thread_local` needs both compiler passes to mark its initialiser, which was not attempted.
