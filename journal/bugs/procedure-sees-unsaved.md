---
status: limit
kind: unseen-code
summary: A procedure may see earlier calls' writes before they are logged. This departs, by design, from "logged before visible". Nothing of such a run gets out unless they are saved.
workaround: Let procedures have no effect outside the space.
tests: [`a_procedure_sees_only_writes_that_are_saved`](../../testing/sim/tests/suite/calls/traps.rs)
---
# procedure-sees-unsaved: a procedure sees writes that are not yet replicated (open, by design)

**How it shows.** An executor runs calls one after another on its own copies. A procedure sees the writes of earlier calls before any home has logged them, and those may never be saved.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A12.

**Cause.** That is how a thousand calls on one line share one commit.

**What was tried.** The only cure is one commit for each call, which is what a plain section does. That was built: an executor ran no call until the one before was decided. The test below passed with it.
But calls on one line then went no faster than commits, some 500 a second in the simulator. Eight of 19 other tests of calls that were run failed. In two of them, 3,000 and 5,000 calls that came at once ended in `HF_UNAVAILABLE`. It was not kept.

**Why it stays.** Nothing of such a run gets out: its writes and its output count only if the earlier calls commit, and otherwise it runs again.
A procedure must have no other effect. Work that has one belongs after the call has returned.

**Test.** `calls::traps::a_procedure_sees_only_writes_that_are_saved` is expected to fail.

**Cost.** None.
