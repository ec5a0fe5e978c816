---
status: fixed
---
# unchecked-closures: an executor runs the captures that it is sent

No run of an honest program shows it.

**How it shows.** By reading. A lambda's captures travel as bytes, and only the caller searches them for pointers. Whoever holds the cluster file can send others, and so make a `Space::call` lambda that follows a captured pointer read or write the executor's own memory.

**Found by.** The review of `b30b8ef7`, by reading.

**Cause.** An executor cannot tell a closure that its program made from other bytes of that length.

**What was done.** The guide to calls, the guarantees and the header now say so. With plain pointers the executor [declines any access to its own memory](executor-undo.md), but for those of pure functions.
Searching the captures again in the executor would not close it: an index, a length or a number that the body turns into a pointer does as well, and C's inputs have no types at all.

**Fix.** The lambdas of `Space::call` are no longer offered to executors, so the only captures that travel are watched: [unwatched-calls](../decisions/unwatched-calls.md). A shared procedure in C or Rust gets bytes, which it checks as any server would.

**Test.** `no_forged_capture_reaches_an_executors_memory`. Since [keys have roles](../decisions/keys.md), it takes a key that may write.
