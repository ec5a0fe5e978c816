---
status: fixed
---
# A commit that went bad in a log's last frame was lost in silence

**How it showed.** Two nodes committed a section while the third was down, and were killed. One bit of it then flipped on both disks, or on one beside an empty disk. The cluster came back `HEALTHY`, and read the value from before. These are also the rows bad-in-every-last-frame and bad-last-frame-beside-empty.

**Found by.** The review of `b30b8ef7`, as the case `last-frame`. The project's earlier records had a form of it (L16 and L17).

**Cause.** A flush was reported although nothing outside its frame recorded it. A damaged last frame looks like a torn one, so a start took it for torn, and the disk counted as whole. Marks, signatures, manifests, a floor and the rescue of a last frame all guessed at the difference.

**Fix.** After each frame's flush the log's end and its catalogue are [recorded](../../crates/core/replication/repair.md#the-logs-end) in a file of their own, with a second flush, and only then is the frame reported. What is missing before the recorded end is damage, and the catalogue names it. Nothing behind it was reported. All the guessing is deleted, and with it the torn replica.

Two things were added to the plain design of two slots. A slot that cannot be read may have been the newer one, so it is made up for only by a whole frame behind the other; and so that one bad block does not leave the end unknown, each slot has the record twice. Each log has slots of its own, or a start that is refused all reads would overwrite the record that a later start needs.

The generator of storage's histories now zeroes blocks and damages the record too. It found three flaws in the first draft: a new log whose record had vanished passed for the old log's spares; a first slot without its second passed for a log that had never begun; and a start vouched for an earlier log's last frame without recording it.

**Test.** In the simulator, `disks::ends::a_commit_that_is_bad_in_every_last_frame_blocks_its_home` and `a_commit_that_is_bad_in_a_last_frame_beside_an_empty_disk_blocks_its_home`. `disks::pairs` no longer excuses any lost entry, and `--rot` no longer undoes damage to two logs' ends. In storage, `ends::a_last_frame_that_is_gone_with_its_record_does_not_pass_for_unwritten`.

**Cost.** Each commit waits for two flushes in turn where it waited for one, and each flush writes 8 KiB more, or twice the catalogue on a node with over about 30 replicas. The disk format is 18, and a directory of format 17 is refused: its data is carried over by backup and restore. A replica with a damaged last frame is now repaired like any other, where it went on at once. A disk that loses a whole slot of the record has an unknown end, and counts as one that may have held anything. A node that stopped between the two flushes does not start while its file system has no room even to overwrite a block.
