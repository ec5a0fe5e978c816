---
status: open
kind: keys
summary: Any key that may write can send a call captures that make a shared procedure read or write its executor's own memory.
workaround: Give such keys only to programs that you trust, use `plain::call`, or declare no state.
tests: [`no_forged_capture_reaches_an_executors_memory`](../../crates/ffi/tests/suite/calls.rs)
---
# unchecked-closures: an executor runs the captures that it is sent

**Open.** No run of an honest program shows it.

**How it shows.** By reading. A lambda's captures travel as bytes, and only the caller searches them for pointers. Whoever holds the cluster file can send others, and so make a `Space::call` lambda that follows a captured pointer read or write the executor's own memory.

**Found by.** The review of `b30b8ef7`, by reading.

**Cause.** An executor cannot tell a closure that its program made from other bytes of that length.

**What was done.** The guide to calls, the guarantees and the header now say so. With plain pointers the executor [declines any access to its own memory](executor-undo.md), but for those of pure functions.
Searching the captures again in the executor would not close it: an index, a length or a number that the body turns into a pointer does as well, and C's inputs have no types at all.

**Test.** `no_forged_capture_reaches_an_executors_memory`, which is expected to fail. Since [keys have roles](../decisions/keys.md), it takes a key that may write.
