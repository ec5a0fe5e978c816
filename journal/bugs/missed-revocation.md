---
status: fixed
---
# missed-revocation, attach-to-withdrawn-node: a process that has met nobody who knows of a revocation accepts the key

**Found by** a model reading the documents.

**How they show.** A node that was down during a revocation answers that key's `status` until it has linked to a peer. It serves no data meanwhile, since its replicas do not serve before they have heard from their groups.
A program that attaches believes a revoked or removed node at that node's own address, until it has linked to another. And revocations are lost if every directory is put back from before them.

**Cause.** Revocations come from peers. Such a node has the same disk, and such a program the same file, as if there had been none, and they hear the same messages.

**Options.** So whatever they refuse, they also refuse to good keys.

| option | what it would break |
|---|---|
| A node refuses granted keys until it has met a peer. | `status`, `watch` and the node's own metrics would call it down, just when a cluster is in trouble. One peer is no proof either: that may have missed it too. |
| A program believes no node until most of those in its file have answered. | A cluster that serves with half of its nodes, and a file whose nodes have been replaced. |
| Keys expire unless they are renewed. | A cluster that was switched off for longer would not start, and it would still leave a window. |

**Fix, for the node.** It ignores the granted keys of programs until it has a view, which comes on a link that began with the revocations. The operator's file and the nodes' keys get through, so `status` still works in trouble, and so do the node's metrics.
The link stays open, and no message is new. Refusing the dial would have had every program repeat its handshake while the root was down. A command infers "starting" from the node's hello and its silence.

**Fix, for the program.** It takes its first epoch only once a second node has answered, and each node's word against the other counts by itself. Merged revocations would not do: a removed node can claim later news of removals, and so clear itself.
We first meant to wait for most of the root's replicas in the file. That shuts out a file whose nodes have been replaced, and one from before the root shrank, and has every program link to the same few nodes. Two nodes are alive whenever a root of three or five serves.

**What stays.** The [guide](../../docs/operations/keys.md#revoking) states it. A node that is cut off while it runs could only be silenced by a lease, which would blind the monitors whenever the root is down. Two withdrawn machines look like an old root of three with one node dead, which must serve.
And when every disk is put back, nothing remembers.

**Tests.** `a_node_that_missed_a_revocation_refuses_the_key_while_it_is_alone`, `a_program_that_reaches_only_a_revoked_node_refuses_it`, `programs_attach_to_the_real_cluster_beside_a_removed_node_that_plays_it` and `a_program_attaches_while_any_one_node_is_dead`.
The first two used to demand that the key be named as revoked, which nobody there can know. They now demand no status and no epoch.
