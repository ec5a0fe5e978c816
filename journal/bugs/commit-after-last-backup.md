---
status: fixed
---
# `run` guessed when the writers had gone

This covers commit-after-last-backup, start-drops-commits, good-backups-discarded, half-lost-never-saves, full-disks-no-save and removed-node-0-never-saves. Models testing the operator's tools found them.

**How it showed.** A program with a key of its own committed just after the final backup, or while the next run tried out disks that it then discarded. Both commits were confirmed, and lost. And a cluster that still served was not saved: after a change of leader, with half its machines lost, on full disks, or without node 0.

**Cause.** Nothing kept a writer out. `run` revoked its own programs' key, which needed the disks of most of all nodes, and inferred the rest from counts of epochs and commits. To stay out of those counts, the backup used node 0's key.

**Fix.** [One logged order](../../crates/core/wire/src/view/closing.rs) closes the cluster. The root admits no writer and fences those that it has, as if they had left. The backup begins after those fences, so [their invariant](../../crates/core/protocol.md#fences) puts every commit into it. The next run opens the cluster only once its record says "not saved". No new model was made: the order uses the existing fence unchanged, and only withholds epochs.

The order needs level 2 to be required, and not written, which would take every node. So an unsaved cluster of 0.2.0 can be saved although a machine is gone.

**Rejected.** Another survey after the backup only narrows the gap. Revoking every key would lock the operator's own programs out of the next run.

**Cost.** A program with another key is fenced at the run's end, where it used to make the save fail.

**Tests.** `closing::` in the simulator, `run::saving::`, and the case full-disks-no-save.
