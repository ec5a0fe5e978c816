# withdrawn-keys-return: a removed machine's key works again when its address is added (open)

**Found by** a model reading the documents.

**Cause.** `remove` bars a node's number, and not a key. `add` gives a known address its old number back, and so lifts the bar for every key that was ever granted for it.

**Why it is open.** Grants are made with no cluster, so the cluster does not know their ids, and one key may serve several nodes of a machine. And `add` is promised to undo a `remove` with the node's old file.
A new number for each returning address would close it, but would break that promise. It was not built.

**Test.** `a_removed_machines_key_stays_barred_when_another_machine_takes_its_address`. It is expected to fail.
