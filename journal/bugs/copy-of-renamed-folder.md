---
status: fixed
---
# copy-of-renamed-folder, up-after-rm, rename-during-save: a folder was taken for the one that once had its name

**Found by** a model testing the operator's tools. 0.2.0 has them all.

## A copy of a renamed folder
**How it showed.** After `mv first live; cp -a live copy`, the copy of `up`'s folder kept its secret and ports, so a commit with the original's file landed in the copy. Under `run --disks` the copy took its unsaved original's disks.

**Cause.** The original was looked for only at the path of its last start. With nothing there, the copy passed for a move.

**Fix.** The original is also looked for by its inode and time of birth, beside that path and beside the copy. And a move within one mount keeps the inode, so `up` takes any other folder at a new path there for a copy.

**Cost.** After `cp -a a b; rm -r a`, keys that were kept outside the folder no longer open `b`. Nor do they after a move that the system can only make by copying although it stays in one mount, as between two project quotas.

**A first fix** went by the device of the nearest folder above the old path. Another model showed that a move between two bind mounts, or off a disk that was then unmounted, lost the keys, and so did a restore beside its original (`mv-loses-keys`). The mount is now recorded, and a folder at the original's path takes its place.

**What cannot be told.** A copy at the original's former path, or one on another mount whose original was moved far away, is just what a move or a restore leaves. It keeps the keys. Under `run --disks`, the first of the two to run has the disks and the other is refused, so nothing is lost.

**Tests.** `a_copy_of_a_renamed_folder_gets_keys_of_its_own`, `so_does_a_copy_of_a_renamed_folder`, `a_folder_that_is_put_back_beside_its_original_keeps_its_keys`, and the case `mv-loses-keys`.

## A folder that is deleted under `up`
**How it showed.** The old `up` started the nodes of a new cluster in a folder of the same name, also after `down` had stopped that.

**Cause.** It started dead nodes again by the folder's last name.

**Fix.** It stops, with status 1, once its folder is deleted or has another lock file.

**Test.** `an_up_whose_folder_was_deleted_or_emptied_leaves_the_next_cluster_there_alone`.

## A copy takes the name during the backup
**How it showed.** The run exited with 0, and named the copy's part of the draft as its backup. Its own folder was not saved.

**Cause.** The backup and the record went by the name that the folder had when the save began.

**Fix.** A backup during which the folder was renamed is made again, as a rename alone already had it. The record is written through the open folder.

**Test.** `a_run_saves_its_own_folder_although_a_copy_takes_its_name_during_the_backup`.
