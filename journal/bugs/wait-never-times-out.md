---
status: fixed
---
# wait-never-times-out: each try began its wait anew

**Found by.** A model that used 0.4.0 as a solver team would.

**How it showed.** `claim`, `acquire`, `join` and a barrier's `wait` with a limit of one second did not return while a counter beside their handle kept changing. `pop_wait` and `pop_many` had it too.

**Cause.** A change to anything that the try has read ends the wait and the try. The next try gave the wait its whole limit again.

**The fix.** A section [remembers how long each of its waits has lasted](../../crates/holdfast/src/time_limits.rs), in the library, so every language has it.

Two simpler rules failed on paper. One deadline for the whole section cuts its second wait short. A credit of the time slept goes to a first wait that finds something at once, and never reaches the second.
The first fix knew a wait by its place in the body, and its clock never stopped. A second model, trying to break it, showed an `acquire` that gave up at once because an earlier try had got the lock and then slept elsewhere, and a wait on one queue that shortened that on another. So a wait is known by its collection, and its clock stands once it has succeeded.

`wait_for_change` keeps its meaning: each call ends in time, and says truly whether something changed. With a deadline across tries, a watchdog that waits for a minute of silence would be told of one beside a steady heartbeat.

**Test.** `every_wait_gives_up_beside_a_line_that_changes_in_each_try`, and the case `wait-never-times-out` for C++.

**Cost.** A reading of the clock for each wait.
