# missed-revocation: a node that was down accepts a revoked key until it meets a peer (open)

**Found by** a model reading the documents.

**How it shows.** The node answers that key's `status`. It serves no data meanwhile, since its replicas do not serve before they have heard from their groups.

**Cause.** Nodes learn of revocations from their peers. Alone, such a node has the same disk as after a power loss with no revocation.

**Why it is open.** It would have to refuse every key until it has met a peer. `status` and `give-up` would then fail just when a cluster is down. That was not built.

**Test.** `a_node_that_missed_a_revocation_refuses_the_key_while_it_is_alone`. It is expected to fail.
