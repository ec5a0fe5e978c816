---
status: fixed
---
# old-lone-disk-keeps-chain: a point kept what a home had lost with an old disk

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** With `--replicas 1`, a node outside the root started from an old copy of its directory. The next point restored as [2, 3], where the cluster held [1, 3]. So it did with two old disks that were trusted.

**Cause.** A point recorded only what the root knows, and the root had gone on. A backup into a file mixed two pasts likewise, if the home went back while it ran.

**Fix.** Both kinds [compare each group's voters](../decisions/backup-pasts.md). That page has the cost.

**Tests.** `points_follow_a_single_replica_back_to_its_old_disk`, which catches the planted bug `OnlyTheRootEndsAChain`, and its neighbours for three replicas.
On real processes: `a_point_after_a_home_went_back_is_a_whole_copy`, `a_home_that_goes_back_during_a_pass_makes_the_backup_copy_everything` and `a_backup_into_a_file_begins_again_if_a_home_goes_back_meanwhile`.
