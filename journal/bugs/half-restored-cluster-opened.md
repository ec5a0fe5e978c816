---
status: fixed
---
# half-restored-cluster-opened: `force` could open a half-restored cluster

**How it showed.** By reading. A forced root that had not heard of a restore let programs in. And after a forced root, a restore that was run again only opened the cluster, though a forced home had lost pages.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L31.

**Cause.** The cluster could go back in time during a restore, so the restore had to guess whether programs had written since.

**Fix.** It cannot go back any more (see [discarded-serve](discarded-serve.md)), so a restore that is run again always writes everything. A salvage that knows of an open restore yields no backup. One whose every node missed it yields a backup that is marked like any other.

**Test.** `an_order_to_force_the_root_on_opens_no_half_restored_cluster`, in `testing/sim/tests/suite/restores.rs`, and `a_salvage_of_a_half_restored_cluster_yields_no_backup`, in `crates/cli/tests/commands/backup.rs`.

**Cost.** As for [discarded-serve](discarded-serve.md).
