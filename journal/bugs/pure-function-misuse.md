---
status: limit
kind: unseen-code
summary: A `HOLDFAST_PURE` function that reads or keeps what the section wrote keeps it after a failed try.
workaround: Share nothing with it.
tests: [`a_pure_function_keeps_nothing_of_a_failed_try`](../../crates/ffi/tests/suite/plain/mod.rs)
---
# pure-function-misuse: a pure function that shares the try's memory

**Refused where it writes to a variable that the try wrote. Open for the rest.**

**How it shows.** A `HOLDFAST_PURE` function, a signal handler or a `thread_local`'s initialiser uses memory that the section writes or allocates. After a restart its write is wiped out, or it has kept a value of the failed try, or a pointer to freed memory.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A17.

**Cause.** Such code runs without the runtime, which is its purpose.

**Fix, as far as it goes.** The runtime keeps what the try last stored in each byte. It compares before each further store there, and before it undoes the try. If something else has changed a byte of older memory, but for `errno`, the undoing stops the program with a message.
The counters of `--coverage`, which twins share with the originals, are no longer undone.

**Why the rest is open.** A read leaves no trace, nor does a pointer that is kept. To see them, the pure function would have to be instrumented, and with it the C library and all else that it is there to call. Protecting the try's pages would fault on their other variables, in all threads.

The only rule that needs no look inside was built and tried: the pass marks each pure call, and a restart stops the program if one came after a write to older memory. It caught the open test. It also stopped a section that appends to a local vector and then logs a constant line,
which is what pure functions are for. The runtime sees the same events in both programs, so no rule over those events can part them.

**Test.** `what_cannot_be_undone_throws_or_stops_the_program`, in its cases `pure_writes_last` and `pure_writes_in_between`. The open part: `a_pure_function_keeps_nothing_of_a_failed_try`, which is expected to fail.

**Cost.** Each store to the process's memory outside the body's frames looks up a small table: 27 ns of processor time in place of 9, in one measurement on a busy machine. The refusal comes only with a restart. It also meets a pure function that merely fills an older buffer which the section has written to, though undoing that did no harm.
