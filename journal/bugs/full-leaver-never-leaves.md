---
status: fixed
---
# full-leaver-never-leaves: a full disk could not be removed from a pair

**Found by** a model that checked a record of clients under faults. Release 0.2.0 does the same.

**How it showed.** With `--replicas 2` or 1, the removal of a node whose disk something else had filled never ended. Sections went on.

**Cause.** All members of a pair are [compared](../../crates/core/replication/repair.md#leavers) before a leaver goes. A full disk gets no more entries, so it never reached the one that was compared.

**Fix.** A leaver with a full disk is not waited for once it has missed a sample. Asking for a closed log instead passed in the simulator, and not on real processes.

**Cost.** It goes uncompared. If its partner had computed wrongly, and no comparison had come to that page yet, the right bytes go with it.

**Test.** `full_disks::a_full_disk_leaves_a_pair_although_it_cannot_be_compared`.
