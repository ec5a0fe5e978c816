---
status: fixed
---
# one-machine-two-witnesses: one machine with two keys passed for two witnesses

**Found by** two models, by reading the code.

**How it showed.** It was not staged on real processes. A program that attaches took two nodes of one machine for two witnesses, if each had a key of its own. So one removed machine could have posed as the cluster.

**Cause.** Different keys counted as apart, whatever the file said.

**Fix.** For nodes that the program's file lists, only their machines count. Keys decide only for nodes that were added since. The cost is that a program must reach two machines, as it had to already where a machine's nodes share a file.

**Tests.** `one_machine_is_not_both_witnesses_though_its_nodes_have_a_key_each`.
