---
status: fixed
---
# A folder did not know itself from its copies

This covers copies-run-at-once, originals-key-opens-copy, live-copy-is-torn and renamed-dir-refused. Models testing the operator's tools found them.

**How it showed.** Two copies of a saved folder joined one cluster, and one lost its commits. The original's keys opened a copy. A copy that was made during a run showed half a section. A renamed folder was refused once another had its old name.

**Cause.** Only `--disks` had an owner, and that was a path.

**Fix.** The [owner](../../crates/cli/src/owner.rs) is the folder's inode and time of birth, which a rename keeps and no copy does. Any other saved folder founds its own cluster from the backup. An unsaved one with the disks inside needs `--accept-loss`. `run` checks that the nodes which answer have the key that it has just granted, and follows a rename while it runs. After `cp -al`, each folder gets a lock and logs of its own.

`up` has no backup. Its copy gets a new secret, and one that was made while nodes ran is refused. Only one folder of a cluster runs at a time, since they have the same ports.

**Rejected.** Files' times cannot show that a copy is whole: an archive that was made during a run and unpacked later looks like a quiet copy.

**Cost.** A killed cluster's folder that was moved to another file system needs the operator's word, since it looks just like a torn copy.

**Tests.** `run::folders::`, and `up::a_copy_of_a_stopped_cluster_gets_keys_of_its_own_and_one_of_a_running_cluster_is_refused`.
