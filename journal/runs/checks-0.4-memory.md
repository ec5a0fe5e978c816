# An attempt to break reclaiming, growth and expiry

By a model that wrote none of the code.

## What was found
**A write by hand soon after a free was lost.** With the heap empty again, a word was written where the last small block had been. In 6 of 6 trials within 0.9 s of the free it was zeroed,
at once or after a later failover. [The notes now have their free's time](../decisions/reclaiming.md#what-makes-a-page-dead).
