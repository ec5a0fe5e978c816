---
status: fixed
---
# call-many-blocks: a call that allocated twenty pages took 6 s

**How it showed.** With no fault, a call at a busy line that allocated 80 KiB took 6 s, each time.

**Found by.** The review of `b30b8ef7`, as the case `call-many-blocks`.

**Cause.** An executor keeps less room in stock than the call needed. It postponed the call, 1,024 times, before it declined it.

**Fix.** A call that has begun, and has then waited half a second for room, is declined, and runs in its caller.

**Test.** `calls::gathering::a_call_that_is_postponed_again_and_again_soon_goes_back_to_its_caller`.

**Cost.** Calls that allocate may go back to their callers when a failover holds up the executor's stock.
