---
status: fixed
---
# open-metrics: the metrics and the live page have no login

**Found by** a model reading the documents.

Whoever reaches their port sees the cluster's health, its addresses and its programs' names, but no data. `node --metrics` is off by default, and `watch` listens on the loopback.

**Fix.** Both demand a bearer token, which lies in `metrics.token` beside the cluster file. `watch` also draws one for the links that it prints.

| option | why not |
|---|---|
| A token that is derived from the cluster file | Each node has its own file, so each would need its own scrape job. And every rotation would shut the monitors out. |
| A flag that names the token's file | An upgrade restarts a node with its old arguments, and the old release would refuse the new flag. A file can be put in place first. |

**Tests.** `the_metrics_are_not_shown_without_a_key` and `a_node_serves_metrics_and_logs_json`.
