---
status: fixed
---
# unaware-replica-takes-wrong-entries: one bad bit cost the right side of a dispute that its replica had not heard of

**How it showed.** Two replicas differed from the third in one entry, and were in dispute. The right one went down before it heard of that, and came back with a bad bit in an earlier entry.
It was mended with a peer's version of the entry that differs. The home stayed in dispute, but a salvage of that node gave the wrong bytes.

**Found by.** A model that tested the fix for [unaware-replica-loses-its-side](unaware-replica-loses-its-side.md), on real processes. The first difference was forged in stopped nodes' logs, under good checksums.

**Cause.** A peer answers with a run of entries. Only a replica that itself knew of a dispute cut that run to the one entry that it lacks.

**Fix.** It also does so if that peer, or any other that has answered, knows of one.

**What is left.** If no peer that has answered knows of a dispute, or they only know of a suspect, it is [a bug of its own](repair-before-comparison.md).

**Test.** `disks::suspects::a_replica_that_has_not_heard_of_a_dispute_takes_only_the_entry_that_it_lacks`, in the simulator.

**Cost.** During a dispute, such a replica needs a round trip for each entry that it has lost.
