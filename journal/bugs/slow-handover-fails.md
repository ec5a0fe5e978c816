---
status: fixed
---
# slow-handover-fails: on slow disks, hand-overs depose their leaders every 20 s without end

**Found by** a model testing the operator's tools. Release 0.2.0 has it too.

**How it showed.** Every flush took 50 or 80 ms, and one thread wrote. After a node's restart or an `add`, homes held elections every 20 s, sections took 2 to 3 s, and `add` did not end. Nothing was lost.

**Cause.** A hand-over got three round trips, or the failover time. The successor must also flush its last entries and its vote. The leader gave up and logged more, so the successor deposed it and lost. The next try comes 20 s later, and is as short.

**Tried, and left out.** With [a patch](../trials/longer-hand-over.patch), the hand-over after one that backfired gets the whole second that slow links can already get.

| | without it | with it |
|---|---|---|
| The simulator, with flushes of 160 or 200 ms | The lead does not settle; sections take up to 3.8 s. | It settles within a minute; up to 2.3 s. The simulator's other tests pass. |
| The finder's script | It fails 4 of 4, and `add` does not end. | `add` ends. It still failed my one run, and 4 of 6 by a model that read the patch. |
| Flushes of 50 ms, and the successor is paused for 0.92 s | Under 2 s, 5 of 5. | 2.0 to 2.4 s in 4 of 5: the longer wait and a backfire add up. |

That reader also found a second cause. The successor gives up its own candidacy after 500 ms, while the votes are being flushed. That does not count as a backfire, so the next try has the short wait.
The patch thus only narrows the bug, and brings another. There was no time to mend that.

**Fix.** A node knows how long its own flushes take. A hand-over gets three of them on top of its round trips, and so does an election in which a replica has voted. That replaced the 5 s that came after five elections in vain.
Where only the successor's disk is slow, the leader waits for up to a second while that node is heard and its replica has stopped following. A successor that is paused or dead is silent, and gets no more than before.
The quicker of the last two flushes was too low a measure: it read 28 ms on a simulated disk of 200, and one seed in ten missed the 2 s. The median of twelve is now its floor.

**Tests.** `leaders_are_handed_back_on_slow_disks_beside_a_writer`, `and_its_sections_keep_the_bound_meanwhile`, `and_they_do_under_other_seeds` and `they_are_handed_back_to_a_node_whose_disk_alone_is_slow`. The finder's script was not run again.
