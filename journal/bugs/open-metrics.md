---
status: open
kind: keys
summary: `node --metrics` and `watch` have no login. The first is off by default, and the second listens on the loopback.
workaround: Let only your monitor reach them.
tests: [`the_metrics_are_not_shown_without_a_key`](../../crates/cli/tests/commands/watch.rs)
---
# open-metrics: the metrics and the live page have no login (open)

**Found by** a model reading the documents.

Whoever reaches their port sees the cluster's health, its addresses and its programs' names, but no data. `node --metrics` is off by default, and `watch` listens on the loopback.

**Why it is open.** A login is a new feature, and a compulsory one would shut out today's monitors. It was not built.

**Test.** `the_metrics_are_not_shown_without_a_key`. It is expected to fail.
