---
status: fixed
---
# Dead nodes stayed down

This covers lone-node-not-restarted and terminated-node-stays-down. Models testing the nodes and the operator's tools found them.

**How it showed.** `holdfast node` without `--id` exited when a machine's only node was killed. Under `run`, a node that got SIGTERM was never started again.

**Cause.** The parent gave up once no node ran, to report a machine that cannot start. And it took status 0 for the operator's wish.

**Fix.** It gives up only if every node has ended with an error of its own within 5 s of its start. Under `run`, it also restarts a node that it did not stop itself.

**Tests.** `up::a_machines_only_node_is_started_again`, and `run::saving::a_node_that_somebody_else_has_stopped_is_started_again`.
