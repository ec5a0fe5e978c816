---
status: fixed
---
# withdrawn-keys-return: a removed machine's key worked again when its address was added

**Found by** a model reading the documents.

**Cause.** `remove` bars a node's number, and not a key. `add` gives a known address its old number back, and so lifted the bar for every key that was ever granted for it.

| option | why not, or why |
|---|---|
| Revoke the node's key at its removal. | Grants are made with no cluster, so nobody knows the ids of a dead machine's keys. One key may also serve several nodes. |
| Give a returning address a new number. | `add` is promised to undo a `remove`, and start lines name the number. |
| **Bar the node's keys by when they were granted.** | It covers keys that the cluster has never seen, and leaves the key's other nodes alone. |

**Fix.** A node's certificate says when it was granted. Before `add` orders a removed node back, it tells the nodes a *cutoff* for it: the time at which the command began, or that of the key with which the node still runs at its address.
Cutoffs only rise, and travel and are stored with the revocations. A command that is paused cannot bar a later key, since it reads its clock before it sees the node removed.

**Cost.** A removed node that was stopped needs a new file after `add`, as that command has always advised. It rested on the operator's clock, [until orders took its place](removed-key-by-clock.md).
The message belongs to level 2, so the bug stays until `upgrade --finish`.

**Tests.** `a_removed_machines_key_stays_barred_when_another_machine_takes_its_address`, and for the undoing `a_removed_node_loses_its_key_until_it_is_added_again`.
