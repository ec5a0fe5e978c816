---
status: fixed
---
# add-before-level-is-written: `add` let a removed machine's keys in again while a node had not noted level 2

**Found by** a model that ran the tests of keys in a loop on crowded cores. `a_removed_machines_key_stays_barred_when_another_machine_takes_its_address` failed twice in eleven runs.

**How it showed.** A node died just after the founding, and was removed. An `add` of its address came before the root had raised the written level, and the old key was accepted again.
The gap lasts for as long as any node has not noted the level, as when one dies during `upgrade --finish`.

**Cause.** `add` sent its [cutoff](withdrawn-keys-return.md), and dated the operator's file, only once level 2 was *written*.

**Fix.** It does both once level 2 is *required*, as the nodes already did when they passed cutoffs on. Older releases are refused from then on, and the message crosses only one link.

**Cost.** None. At level 1 the old keys still count again, which the guide now says.

**Test.** `withdrawing::and_so_it_does_while_a_node_has_not_noted_the_level`.
