---
status: fixed
---
# A bad block that was never used left a group lost

**How it showed.** All nodes were killed. Two disks each refused one block in the unused part of the last segment. The group stayed `LOST`, with every write intact. This is also the row unreadable-end-on-majority.

**Found by.** The review of `b30b8ef7`, as the case `bad-block-ahead`. The project's earlier records had a form of it (H4).

**Cause.** A refused block behind an unmarked end might have hidden a frame, so the end counted as unknown.

**Fix.** [The end record](last-frame.md) shows that nothing behind it was reported. The start zeroes such blocks, and the scrubber no longer searches ahead of the log.

**Test.** `disks::ends::bad_blocks_that_two_logs_have_yet_to_reach_block_nothing`, and `salvage::a_bad_block_that_the_log_has_yet_to_reach_is_no_damage` in storage.

**Cost.** That of the end record.
