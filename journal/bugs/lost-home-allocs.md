---
status: fixed
---
# lost-home-allocs: calls that allocated waited for a lost home

**How it showed.** Calls pushed small blocks, placed anywhere, on a stack at home 0. Home 1 lost its majority, and they timed out. The same pushes as sections went on.

**Found by.** The review of `b30b8ef7`, as the case `lost-home-allocs`.

**Cause.** In a section, the allocator goes elsewhere when a home does not answer. In an executor the run just stopped, and its call waited for a session with that home.

**Fix.** Once a home has been away for 1.2 s, the executor declines the calls that wait for it, and they run in their callers. That is after a failover, and after the witnesses have looked for an executor that reaches the home.

**Test.** `calls::lost_homes::a_call_that_waits_for_a_lost_home_goes_back_to_its_caller`.

**Cost.** Such calls run at the pace of sections while the home is lost.
