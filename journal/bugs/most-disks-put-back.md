---
status: fixed
---
# most-disks-put-back: one current disk vouched for all

**Found by** a model testing the operator's tools.

**How it showed.** After a saved run, three disks of four were put back. The next run read half a section, and replaced the good backup by that.

**Cause.** The disks counted as current if any node knew the last run's revocation.

**Fix.** The record keeps how far each replica's log had got at the save. While the next run starts, [each node compares](../../crates/cli/src/floors.rs) its directory with that before it serves, and stops if it is behind. The run then restores the backup. Comparing once the cluster serves would not do: a start adds about 25 entries and a term, so an old log soon looks as long as the saved one.

**Cost.** A folder that 0.2.0 has saved has no such positions, so its first run starts from the backup.

**Test.** `run::saving::disks_of_which_most_were_put_back_give_way_to_the_backup`.
