---
status: open
kind: keys
summary: A node that missed a revocation accepts the key until it has linked to one peer. Revocations and finished rotations are also lost if every directory and every marker is put back.
workaround: Start its peers. Revoke and rotate again after putting all back.
tests: [`a_node_that_missed_a_revocation_refuses_the_key_while_it_is_alone`](../../crates/cli/tests/commands/keys/withdrawing.rs)
---
# missed-revocation, attach-to-withdrawn-node: a process that has met nobody who knows of a revocation accepts the key (open)

**Found by** a model reading the documents.

**How they show.** A node that was down during a revocation answers that key's `status` until it has linked to a peer. It serves no data meanwhile, since its replicas do not serve before they have heard from their groups.
A program that attaches believes a revoked or removed node at that node's own address, until it has linked to another. And revocations are lost if every directory is put back from before them.

**Cause.** Revocations come from peers. Such a node has the same disk, and such a program the same file, as if there had been none, and they hear the same messages.

**Why they are open.** So whatever they refuse, they also refuse to good keys.

| option | what it would break |
|---|---|
| A node refuses granted keys until it has met a peer. | `status`, `watch` and the node's own metrics would call it down, just when a cluster is in trouble. One peer is no proof either: that may have missed it too. |
| A program believes no node until most of those in its file have answered. | A cluster that serves with half of its nodes, and a file whose nodes have been replaced. |
| Keys expire unless they are renewed. | A cluster that was switched off for longer would not start, and it would still leave a window. |

None was built. A rotation closes the second case for every file that is granted after its end, since that trusts only the new secret.

**Tests.** `a_node_that_missed_a_revocation_refuses_the_key_while_it_is_alone` and `a_program_that_reaches_only_a_revoked_node_refuses_it`. They are expected to fail.
