---
status: fixed
---
# finish-strands-old-run: `upgrade --finish` shut out the run that had to save the space

**Found by** a model that tested `holdfast run` and the operator's tools of 0.4.0 from outside.

**How it showed.** The nodes of a live `holdfast run` were upgraded, and the upgrade finished. The run's own process was of the older release, so it was refused, and could not save.

**Cause.** `--finish` looks at nodes and programs, and a run is a command, which no status shows.

**Fix.** A run records the newest level that it speaks, and a record without that is of level 3. `--finish` refuses while the run in whose folder the operator's file lies is older and has not saved.
The cost is that such an upgrade is finished in the next run. With a copy of the operator's file from outside the folder, the command cannot tell.

**Tests.** The case `finish-strands-old-run`.
