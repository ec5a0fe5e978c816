---
status: fixed
---
# start-many-homes: a node with many homes aborted at every start

**How it showed.** Three nodes of 768 MiB held 360 MiB in 48 homes. After a clean stop, each ran out of memory while it replayed its log, and did so at every start.

**Found by.** The review of `b30b8ef7`, as the case `start-many-homes`.

**Cause.** A running node divides a quarter of its budget among its replicas' logs. A starting one gave *each* replica a sixteenth, which for 48 homes is three budgets.

**Fix.** A start divides the same quarter, as soon as it has seen the bases.

**Test.** `starts::a_node_with_many_homes_replays_their_logs_within_one_budget`, in the simulator's `bounds`. Without the fix the start takes 4.5 MB, with a limit of 1.6 MB.

**Cost.** None.
