# old-disk-counts-as-empty: a wait that the documents gave only for an empty disk

**How it showed.** A home's replica moved to a node. That node came back from an image made before the move, while all nodes restarted. The home waited for `holdfast give-up`, which `status` named. Nothing was lost.

**Found by.** A model that tested the core, on real processes.

**Cause.** For that home the old disk is an empty one, and an empty voter is no evidence. The wait is right, but the documents spoke only of empty disks.

**Fix.** The README and the guarantees name this case too. The code is unchanged, so there is no new test and no cost.

**Is the wait needed if a third member kept running?** Two checks ended in it, the last with the recorder's storm 8840104. That run's logs are gone, so this is from its description.
The leader and the newcomer may alone have confirmed a write. The newcomer has plainly forgotten it, the leader has restarted with a disk that may be old, and the third member cannot know what it has missed.
That is [old-and-empty](bug-old-and-empty.md), which loses the write if the group goes on. In those runs the leader's disk was whole, so the word would have lost nothing, but no node could know that.
A directory's id can show that the newcomer's disk went back, and is not merely unmounted. Going on for that reason would rest on there being no second old disk, and would turn a wait into a silent loss where there is one. So the wait stays.
