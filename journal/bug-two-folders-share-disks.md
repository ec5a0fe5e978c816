# two-folders-share-disks: a copy of a run's folder passes for the original (open)

**How it shows.** A run with `--disks` is killed. Its `--dir` is copied, and the original is moved. Runs in both then go on from the same disks.
Once one has saved and founds a new cluster, it deletes those disks, with whatever the other has committed since and not saved. The other then refuses to start.

**Found by.** Using `holdfast run` by hand.

**Cause.** `run.json` names the disks' owner by its path. A folder counts as moved if no run is at that path, and as the owner if it is there itself.

**Why it is open.** No fix was tried. The disks should say which run used them last.

**Test.** `run::a_copy_of_the_folder_leaves_the_disks_of_a_moved_original_alone`. It is expected to fail.
