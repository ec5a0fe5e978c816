---
status: fixed
---
# chaos-restart-race: `restart` refused a cluster that had just been healthy

**How it showed.** `holdfast chaos --seed 1361152` failed once. It had waited for health, and 60 ms later `restart` said that the cluster was not healthy. `status --wait && restart` had the same race.

**Found by.** The check of the promises, on real processes.

**Cause.** The root gives a returned node its replicas back a few at a time. The cluster is healthy between two such steps, and `restart` looked once.

**Fix.** `restart` waits for health, for 10 s or for its `--timeout`, before it refuses. The fault test is unchanged.

**Test.** `a_restart_waits_for_a_cluster_that_is_unhealthy_for_a_moment`, among the tests of the commands. It fails without the fix.

**Cost.** Beside a dead node the refusal comes that much later.
