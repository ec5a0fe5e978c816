# old-disk-counts-as-empty: a wait that the documents gave only for an empty disk

**How it showed.** A home's replica moved to a node. That node came back from an image made before the move, while all nodes restarted. The home waited for `holdfast give-up`, which `status` named. Nothing was lost.

**Found by.** A tester of the core, on real processes.

**Cause.** For that home the old disk is an empty one, and an empty voter is no evidence. The wait is right, but the documents spoke only of empty disks.

**Fix.** The README and the guarantees name this case too. The code is unchanged, so there is no new test and no cost.
