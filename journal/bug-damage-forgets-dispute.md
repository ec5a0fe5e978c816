# damage-forgets-dispute: a home in dispute served again after a repair (partly open)

**How it showed.** Two replicas were in dispute and lost power. Each had a bad bit in its checkpoint or its log. They mended each other, and the home served again though they still differed.

**Found by.** A second reader of [differing-leader-answers](bug-differing-leader-answers.md), by reading. It was then staged in the simulator.

**Cause.** A repair kept a replica's pages and entries, but not its dispute. And the replay of a log ended at the first hole, so a record behind that was never seen.

**Fix.** The dispute and the [suspects](bug-outvoted-while-away.md) pass through a repair. Their record is read behind a hole too, and is written three times, a second apart, since no peer can mend it.

**Still open.** A repair takes a log's entries from whoever answers first. So the replica that is right may take the wrong entry from its peer, though its own disk has it intact. The two then agree, the dispute ends, and the wrong bytes stay.
This was found while testing the fix, and no cure has been tried. A likely one: a replica in dispute takes from a peer only the entries that its own disk lacks.

A dispute is also forgotten if every replica of a majority has lost all its copies of the record, or never had one. Nothing then shows that there was one, and the pages count as not yet compared.

**Test.** In `disks::suspects`: `a_dispute_does_not_end_because_the_checkpoints_are_damaged` and `a_dispute_does_not_end_because_its_record_is_damaged`.
Expected to fail: `a_repair_does_not_end_a_dispute_by_spreading_the_wrong_entry`.

**Cost.** Two more small records whenever a dispute or a suspicion begins or ends.
