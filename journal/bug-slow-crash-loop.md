# slow-crash-loop: a node that crashes every few seconds keeps its replicas

**Open.** No fix was tried.

**How it showed.** In the simulator, one of six nodes was up for 5 s and down for 2 s, in turn. It still had its replicas after 15 times `--repair-ms`. Meanwhile its homes are often one fault from stopping.

**Cause.** Each second of work after a spell's first two cancels a second of [downtime](downtime.md). The number of crashes counts for nothing.

**Test.** `replicas_on_a_node_that_crashes_every_few_seconds_are_rebuilt_elsewhere`, in the simulator's `downtime.rs`.
