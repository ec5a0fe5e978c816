---
status: fixed
---
# damage-forgets-dispute: a home in dispute served again after a repair

**How it showed.** Two replicas were in dispute and lost power. Each had a bad bit in its checkpoint or its log. They mended each other, and the home served again though they still differed.

**Found by.** A second reader of [differing-leader-answers](differing-leader-answers.md), by reading. It was then staged in the simulator.

**Cause.** A repair kept a replica's pages and entries, but not its dispute. And the replay of a log ended at the first hole, so a record behind that was never seen.

**Fix.** The dispute and the [suspects](outvoted-while-away.md) pass through a repair. Their record is read behind a hole too, and was at first written three times, since no peer can mend it.

**A second way,** found while testing that fix. A repair took a whole run of entries from a peer, though it lacked only the first. So the replica that was right took the wrong entry, which its own disk had intact.
The two then agreed, the dispute ended, and the wrong bytes stayed. The same happened if the right replica had lost the very entry or page that differed, or its whole checkpoint.

**Its fix** has two parts.

- A replica that knows of a dispute or a suspect takes one entry at a time from a peer, and asks its own disk first for each. So the right bytes are still there for a salvage.
- A replica that was damaged says so in its answers, until a leader tells it that there is no dispute. The dispute's record keeps that across a restart. Such a dispute ends only by two replicas that are not borrowed, or by the operator.

**Two more ways** were left by those fixes. Both were found by reading, and then staged.

- Damage destroyed all three copies of the record. The last record is now part of the catalogue, like the hard state, so it is in the end record and in later frames too. It is written only once.
- A replica that had not heard of the dispute was mended from the wrong side, and restarted before it heard. It then counted as an emptied node does, and ended the dispute.
  Damage is now logged with the base that ends it, whether or not the replica knows of a dispute.

**What is no damage.** An empty directory is the operator's way to choose the other side, so a right replica whose whole directory is lost chooses wrongly. And if no replica of a majority has a record, because their directories are empty or old,
nothing shows that there was a dispute. The pages then count as [not yet compared](differing-leader-answers.md).

**Test.** In `disks::suspects`: `a_dispute_does_not_end_because_the_checkpoints_are_damaged` and `a_dispute_does_not_end_because_its_record_is_damaged`.
For the second way, `a_repair_does_not_end_a_dispute_by_spreading_the_wrong_entry` and `a_dispute_does_not_end_because_the_right_bytes_are_lost`.
For the last two, `a_dispute_does_not_end_because_every_record_of_it_in_the_logs_is_damaged` and `a_replica_that_is_mended_and_restarts_before_it_hears_of_a_dispute_does_not_end_it`.
`two_sound_replicas_end_a_dispute_in_which_the_third_was_damaged` shows that damage alone does not block a home of three.

**Cost.** Two small records for each repair, and a byte more in each record of a dispute. In disk format 19 a catalogue is followed by each group's last such record, if it has one since its base. An answer to a comparison has a third value for where its state came from.
While there is a dispute or a suspect, a repair takes a round trip for each entry that it lacks [within its own log](stale-dispute-repair-crawls.md).
A dispute in which a replica was damaged blocks the home until a salvage or a restore, unless two others can decide, or the operator empties the damaged node. That is so even if the repair took the right bytes, since nobody can tell.
