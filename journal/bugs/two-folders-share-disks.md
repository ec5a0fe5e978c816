---
status: fixed
---
# two-folders-share-disks: a copy of a run's folder passes for the original

**How it shows.** A run with `--disks` is killed. Its `--dir` is copied, and the original is moved. Runs in both then go on from the same disks.
Once one has saved and founds a new cluster, it deletes those disks, with whatever the other has committed since and not saved. The other then refuses to start.

**Found by.** Trying `holdfast run` from a shell.

**Cause.** `run.json` names the disks' owner by its path. A folder counts as moved if no run is at that path, and as the owner if it is there itself.

**Fix.** Two copies of a folder hold the same bytes, so only the disks can tell them apart. Each run draws a mark, records it, and then renames a file on each machine's disk to it, before the nodes start there.
A disk with an unknown mark starts no nodes, and is not deleted. A run that dies halfway leaves only marks that its folder knows. Two copies that run on different machines of one cluster cannot both have a majority.

A second reader found one way left: a saved folder that is copied while a run is starting knows that run's mark. So a saved folder knows none after its backup's.

**Rejected.**
- Never deleting a predecessor's disks. Each copy would still see the other's commits, and every job would leave its data behind.
- A mark in the cluster's replicated state, such as a revoked key. A run on other machines, or with other options, deletes without ever starting those nodes.
- Comparing the folder's inode. A move between file systems changes it, and a snapshot keeps it.

**Tests.** `run::a_copy_of_the_folder_leaves_the_disks_of_a_moved_original_alone`, and `so_does_a_saved_copy_at_the_originals_own_path`.
