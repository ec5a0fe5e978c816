---
status: limit
kind: overload
summary: A leader that other work keeps from its core for 0.2 s is replaced. One that its own work has saturated gets 0.75 s.
workaround: Leave it a core, or raise `--failover-ms`.
tests: [`a_leader_that_waits_for_a_core_keeps_its_home`](../../testing/sim/tests/suite/overload.rs)
---
# load-causes-failover: a leader that waits for a core is replaced (a limit)

**How it shows.** On 16 busy machines, two leaders were [replaced after 230 ms of silence](../decisions/peer-estimator.md#failover), with no fault. They got their homes back at once. [One large try](large-entry-stalls-node.md) can do the same, if its round takes over a second.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O10.

**Cause.** Followers stand after 200 ms of silence, if everybody has been on time until then.

**What was ours** was that the cluster's own load did this. [Now](../decisions/congestion.md) queues are short, and a node that has said that it is saturated gets longer.

**Why the rest is a limit.** To its followers, a leader whose thread gets no core looks exactly like one whose machine has stopped. They must replace that one within the 2 s, and load can keep a thread waiting for any time. So no timeout keeps both promises.
A longer one makes this rarer, and every real failover slower by as much. That is the operator's choice, by `--failover-ms`.

**Test.** `overload::a_leader_that_waits_for_a_core_keeps_its_home`. It is expected to fail.
