---
status: open
kind: crashes
summary: A home waits for the operator if a node returns from an image that is older than its replica, and another member restarts.
workaround: Run the `give-up` that `status` shows.
tests: [`a_home_goes_on_beside_an_image_from_before_its_replica`](../../testing/sim/tests/suite/old_images.rs)
---
# old-disk-counts-as-empty: a home waits beside an image from before its replica (open)

**How it showed.** A home's replica moved to a node. That node came back from an image made before the move, while all nodes restarted. The home waited for `holdfast give-up`, which `status` named. Nothing was lost.

**Found by.** A model that tested the core, on real processes.

**Cause.** For that home the old disk is an empty one, and an empty voter is no evidence. The wait is right, but the documents spoke only of empty disks.

**Test.** `old_images::a_home_goes_on_beside_an_image_from_before_its_replica`, which is expected to fail. It also shows that the word loses nothing there.

**Is the wait needed if a third member kept running?** Two checks ended in it, the last with the recorder's storm 8840104. That run's logs are gone, so this is from its description.
The leader and the newcomer may alone have confirmed a write. The newcomer has plainly forgotten it, the leader has restarted with a disk that may be old, and the third member cannot know what it has missed.
That is [old-and-empty](old-and-empty.md), which loses the write if the group goes on. In those runs the leader's disk was whole, so the word would have lost nothing, but no node could know that.
A directory's id can show that the newcomer's disk went back, and is not merely unmounted. Going on for that reason would rest on there being no second old disk, and would turn a wait into a silent loss where there is one. So the wait stays.

**What was tried.** That rule was built: an empty voter held nothing up in the directory that the log names. It ended this wait, and [that of a half-refilled pair](half-refilled-pair-waits.md).
A model that read it then lost a write on real processes, with one old disk and a copy that was cut short (`old-and-unfinished-copy`). Asking the marker too closed that form, but would not close the same within the node's own directory. So the rule was undone.
