# procedure-sees-unsaved: a procedure sees writes that are not yet replicated (open, by design)

**How it shows.** An executor runs calls one after another on its own copies. A procedure sees the writes of earlier calls before any home has logged them, and those may never be saved.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A12.

**Cause.** That is how a thousand calls on one line share one commit.

**Why it stays.** The only cure is one commit for each call, which is what a plain section does. Nothing of such a run gets out: its writes and its output count only if the earlier calls commit, and otherwise it runs again.
A procedure must have no other effect. Work that has one belongs after the call has returned.

**Test.** `calls::traps::a_procedure_sees_only_writes_that_are_saved` is expected to fail.

**Cost.** None.
