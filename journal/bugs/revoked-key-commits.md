---
status: fixed
---
# revoked-key-commits: a key went on committing after `revoke` had succeeded

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** Seven nodes were cut into four and three, and the three were most of the root. `revoke` succeeded among the four. Ten seconds later a new program attached among the three with that key, and committed. So it did after `rotate --finish --force`.

**Cause.** The command counted a majority of all nodes, but a commit needs only one of the root. A folder's `restore` counted nothing, and `add` of a removed node was content with one node that had not saved its bar.

**Fix.** Every command asks one function whether most of the root's voters have the withdrawal on their disks. `revoke` and `rotate --finish` also still need most of all nodes, and `--force` refuses to retire most of the root.
A node's report lists saved revocations, and no bars on a removed node's keys. So `add` revokes a random id after the bar, as a receipt: both go into one file. That needs no new message.
The cost is that these commands fail while most of the root is out of reach or cannot write, and that each such `add` leaves eight bytes on every node.

**Tests.** `no_key_counts_as_withdrawn_while_most_of_the_root_is_out_of_reach`, `a_removed_node_is_added_again_only_once_most_of_the_root_has_saved_the_bar_on_its_old_keys` and `a_restore_opens_its_cluster_only_once_most_of_the_root_has_saved_its_workers_revocation`.
