---
status: fixed
---
# A disk that stalled for under half of the time was never replaced

**Found by** the model that wrote the rule for [downtime](../decisions/downtime.md).

**How it showed.** A disk that stood still for 2 s in every 8 kept its replicas for good. Whenever another member was away, commits waited for its stalls.

**Cause.** Each second of work cancelled a second of downtime.

**Fix.** Work cancels nothing for 20 s after a node was unfit, or for `--repair-ms` if that is shorter. The first moments after an absence do not count as such.

Charging each stall like a crash would act sooner. But then four slow flushes would move a node's replicas, and copies cause slow flushes.

**Cost.** With the default timing, that disk loses its replicas after about seven minutes. One that stalls less often than every 20 s keeps them.

**Test.** `downtime::replicas_on_a_disk_that_stalls_for_a_quarter_of_the_time_are_rebuilt_elsewhere`.
