---
status: fixed
---
# renamed-during-start: a folder that was swapped for its copy during a run's start lost that run's commits

**Found by** a model reading [the fix](warning-kills-nodes.md) that lets nodes run on in a renamed folder, which made it.

**How it showed.** `mv state kept; cp -a kept state` while the nodes were starting. The program committed, the run exited with 1, and both folders' next runs, of another shape, read the old values.

**Cause.** The start went by the folder's name, and so recorded the run in the copy. The nodes ran in the original, whose record still said "saved".

**Fix.** Before and after it writes that record, a run checks that the name still leads to its folder. Otherwise it fails, before any program can write. The cost is that such a run must be started again.

**Test.** The case `renamed-during-start`. It has to pause the run during its start, and shows nothing if it misses that.
