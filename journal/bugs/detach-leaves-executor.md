---
status: fixed
---
# detach-leaves-executor: a detach with a short timeout left the executor's thread behind

**How it showed.** With a timeout of 0, 38 of 40 detaches left a thread and a file behind, and at 5 ms, 13 of 40.

**Found by.** A model that tested the clients, on real processes.

**Cause.** An idle executor sleeps until its lane answers, and only then saw that it was dismissed. A detach that would not wait so long stopped the lane, which then never answered.

**Fix.** A dismissal wakes the executor's thread, which ends without its lane.

**Test.** `calls::an_idle_executor_ends_though_its_space_is_dropped_with_no_time_to_wait`.

**Cost.** None. After such a detach the thread may still take a moment to end.
