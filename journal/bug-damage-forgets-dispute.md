# damage-forgets-dispute: a home in dispute served again after a repair

**How it showed.** Two replicas were in dispute and lost power. Each had a bad bit in its checkpoint or its log. They mended each other, and the home served again though they still differed.

**Found by.** A second reader of [differing-leader-answers](bug-differing-leader-answers.md), by reading. It was then staged in the simulator.

**Cause.** A repair kept a replica's pages and entries, but not its dispute. And the replay of a log ended at the first hole, so a record behind that was never seen.

**Fix.** The dispute and the [suspects](bug-outvoted-while-away.md) pass through a repair. Their record is read behind a hole too, and is written three times, a second apart, since no peer can mend it.

**A second way,** found while testing that fix. A repair took a whole run of entries from a peer, though it lacked only the first. So the replica that was right took the wrong entry, which its own disk had intact.
The two then agreed, the dispute ended, and the wrong bytes stayed. The same happened if the right replica had lost the very entry or page that differed, or its whole checkpoint.

**Its fix** has two parts.

- A replica that knows of a dispute or a suspect takes one entry at a time from a peer, and asks its own disk first for each. So the right bytes are still there for a salvage.
- A replica that was damaged says so in its answers, until a leader tells it that there is no dispute. The dispute's record keeps that across a restart. Such a dispute ends only by two replicas that are not borrowed, or by the operator.

**What remains.** A replica that has lost every copy of the record, or never had one, learns of the dispute from its peers. If it is mended and then restarts before it has heard of it, it counts as an emptied node does,
which is the operator's way to choose the other side. If no replica of a majority has the record, nothing shows that there was a dispute, and the pages count as [not yet compared](bug-differing-leader-answers.md).

**Test.** In `disks::suspects`: `a_dispute_does_not_end_because_the_checkpoints_are_damaged` and `a_dispute_does_not_end_because_its_record_is_damaged`.
For the second way, `a_repair_does_not_end_a_dispute_by_spreading_the_wrong_entry` and `a_dispute_does_not_end_because_the_right_bytes_are_lost`.
`two_sound_replicas_end_a_dispute_in_which_the_third_was_damaged` shows that damage alone does not block a home of three.

**Cost.** Two more small records whenever a dispute or a suspicion begins or ends, and a byte more in each. An answer to a comparison has a third value for where its state came from.
While there is a dispute or a suspect, a repair takes a round trip for each entry that it lacks.
A dispute in which a replica was damaged blocks the home until a salvage or a restore, unless two others can decide, or the operator empties the damaged node. That is so even if the repair took the right bytes, since nobody can tell.
