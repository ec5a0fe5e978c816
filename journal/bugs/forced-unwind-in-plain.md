---
status: open
kind: crashes
summary: Destroying a Boost fiber that has yielded in a `HOLDFAST_PURE` function of a `plain::call` ends the process, if the call's reads are stale. So it does in any plain section whose exception is refused. While that fiber is suspended, so does any other plain section of its thread. Nothing is saved.
workaround: Do not yield in a plain section.
tests: [`a_fiber_may_be_destroyed_in_a_pure_function`](../../crates/ffi/tests/suite/containers.rs)
---
# forced-unwind-in-plain: destroying a fiber that had yielded in a pure function crashed the process

**Fixed for `atomically`. Open for `plain::call`.**

**Found by.** A model reading the fix of [forced-unwind-swallowed](forced-unwind-swallowed.md). Release 0.2.0 does the same.

**How it showed.** A Boost coroutine yielded in a `HOLDFAST_PURE` function, a rival changed what its section had read, and the coroutine was destroyed. The process got `SIGABRT`.

**Cause.** The exception by which Boost unwinds the fiber was dropped for the retry.

**Fix.** It comes out with no check of the try's reads. As with any exception, the writes to the space are dropped and the local ones are kept.

**What is open.** The library retries a `plain::call`, and undoes the exception with the try. A section that is refused for a move has `Invalid` in its place. And a thread has one plain section, so another fiber's stops the program meanwhile. No fix was tried for these.

**Test.** `containers::a_fiber_may_be_destroyed_in_a_pure_function`, whose second case is expected to fail.
