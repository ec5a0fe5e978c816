---
status: fixed
---
# writing-try-sees-old-state: so did a procedure

**How it showed.** The header and the guide to calls admitted it: a writing try, or a run of a procedure that was later dropped, could see a state from before it began.
For tries, see [stale-null](stale-null.md). In the simulator, a call that overtook another home's word of a write ran on the old line.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A11.

**Cause.** An executor ran a call as soon as it came, at whatever time its homes had last vouched for. Only the batch had a stamp.

**Fix.** The executor asks for a stamp after a call has come, and takes the call up only once its time has reached that (`executor/starts.rs`). One ask serves all the calls that came since the last.
That also covers the fences from before the call, so calls no longer carry a leap of their own.

A dropped run may still take place after its caller was told of a failure. Its state is from before that: the witness cancels the call before it vouches for a later time.

**Test.** `calls::sharing::a_procedure_sees_a_commit_that_its_executor_has_not_heard_of`, with the planted bug `CallRunsBeforeItsStamp`. The oracle compares the time of every run in an executor
with the commits that had returned when its call began.

**Cost.** A call that is sent waits for two more round trips of its executor: one to the root, and one to the homes whose lines that has. Both overlap with the batch before.
An executor that cannot reach the root runs nothing, where before it could only not commit.
