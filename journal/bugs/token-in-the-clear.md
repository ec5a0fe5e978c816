---
status: open
kind: keys
summary: The token of `--metrics` and `watch` travels unencrypted, so whoever can listen on that network can read the metrics too. Those hold no data.
workaround: Serve them on the loopback, behind a proxy with TLS.
tests: [`the_metrics_token_need_not_cross_the_network_in_the_clear`](../../crates/cli/tests/commands/watch.rs)
---
# token-in-the-clear: the metrics' ports speak plain HTTP (open)

**Found by** a model that went through what the documents and the journal of 0.4.0 leave open.

**Cause.** [The token](open-metrics.md) is a bearer's, and the ports have no TLS.

**Why it is open.** Prometheus and browsers need a certificate that they trust, which the cluster's own authority is not, and that changes with each rotation. So the cure is a new setting, with a certificate from the operator. It has not been tried.
