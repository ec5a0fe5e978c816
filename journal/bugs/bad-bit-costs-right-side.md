---
status: fixed
---
# bad-bit-costs-right-side: any damage cost the right side of a dispute

**How it showed.** A home of two was in dispute, and the wrong replica led. The right one restarted with a bad bit in another page, or without its end records. It took a whole copy from the leader, and deleted its files.
The home stayed in dispute, but no disk had the right bytes any more, so no salvage could give them.

**Found by.** A model that tested the fix for [rebuild-ends-dispute](rebuild-ends-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause.** Only an undamaged replica refused a copy in a dispute. And a damaged one that heard of a leader fetched no pages, since a copy would come anyway.

**Fix.** A damaged replica that has a draft and knows of a dispute takes no copy, no entries from a leader's appends, and no peer's whole state. It fetches its lost pages even if the home is led.
If only its log's end is unknown, it saves the draft once the home has a leader, and follows with it. If an entry is gone from all logs, it stays out and keeps its files.

**What is left.** A replica that has lost the very page that differs, or its whole checkpoint, has no right bytes to keep. Nor has one that has lost its whole log and its end records: nothing then names its checkpoint, so neither a repair nor a salvage can use that file, and [it goes](lost-log-costs-right-side.md) once a copy has arrived. The home [stays in dispute](damage-forgets-dispute.md) then. One that had not heard of the dispute was [a bug of its own](unaware-replica-loses-its-side.md).

**Test.** In `disks::suspects`: `the_right_side_of_a_dispute_outlasts_a_bad_bit_in_another_page`, `the_right_side_of_a_dispute_outlasts_the_loss_of_its_end_records` and `the_right_side_of_a_dispute_outlasts_a_bad_entry_that_no_peer_has`.

**Cost.** A replica that cannot complete its draft stays damaged until the others end the dispute, or the operator does. If the home has no majority without it, `status` shows no leader, in place of `DISPUTED`.
