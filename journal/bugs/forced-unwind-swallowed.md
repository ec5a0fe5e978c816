---
status: fixed
---
# forced-unwind-swallowed: destroying a fiber that was suspended in a body crashed the process

**Found by.** A model testing the C++ clients. Release 0.2.0 does the same.

**How it showed.** A Boost fiber was destroyed while it was suspended in a body of `Space::run`. If a rival had changed what the body had read, the process got `SIGABRT` or `SIGSEGV`.

**Cause.** Boost unwinds such a fiber with an ordinary exception, which must reach the fiber's start. `run` dropped it like any other that rests on stale reads, and ran the body again.

**Fix.** `run` knows Boost's two types by name, drops the try, and lets the exception out at once. `call` does not run its body again, and lets it out however the call has ended.
The library is not told, so a call that had met a busy line may still take effect, whole, in an executor.

**What it leaves.** Another library's exception for this purpose cannot be told from a program's own. Plain sections had [the same fault](forced-unwind-in-plain.md).

**Cost.** Two comparisons of names for each exception that leaves a body.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its case `a_fiber_that_is_being_destroyed_runs_no_further_try`.
