---
status: fixed
---
# call-many-blocks: a call that allocated twenty pages took 6 s

**How it showed.** With no fault, a call at a busy line that allocated 80 KiB took 6 s, each time.

**Found by.** The review of `b30b8ef7`, as the case `call-many-blocks`.

**Cause.** An executor keeps less room in stock than the call needed. It postponed the call, 1,024 times, before it declined it.

**Fix.** A run that is undone gives back the room that it took, and each search adds to the stock, so the call fits after a few searches. At first such a call was declined after half a second, but so were all that allocated while a failover held up the stock.

**Test.** The case, and `sections::calls::a_call_that_allocates_more_than_its_executor_has_in_stock_ends_there`.
