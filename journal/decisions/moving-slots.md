# Moving a slot cuts time in two

**The problem.** When the hot pages start on a quarter of the homes, those homes take 70% of the writes. Slots must move
under load, by themselves, with every promise kept, and the contract says that a read-only section does not lose.

**Options, weighed on paper.**

1. *Freeze, copy, switch.* A slot is 32 MiB on RACK: half a second in which every thread that touches it waits, some
   eighty times over.
2. *Carry the ceiling and the old versions to the new home* (the starting design). Our old versions live only in the
   leader's memory, so they would have to be logged just for this.
3. *Stream while running, freeze only to drain, and leave the past where it is.* The checkpoint stream already copies
   pages and chases writes. The old home picks a stamp a little ahead of its clock, the root leaps to it when it changes
   the map, and each home answers for its own side of that stamp. A reader picks its map by its stamp.

**Chosen: 3.** The old home drops the pages when the root says that no reader is older than the cut.

**A wrong first guess.** We first cut at the old home's ceiling, as a failover does. But leaping past a ceiling makes
every home in the cluster log a new one before it can answer a read, once for each move. The leader that logs the
hand-over knows what it has really promised, so a sixteenth of a ceiling step is enough, and nobody else notices.

**Zeroes were the hard part.** A zero names a range, not pages, so a home cannot tell from it which slots the
coordinator thought were whose; and one that is decided late could wipe pages that arrived meanwhile. So a prepare carries
the map's version, a home in mid-move refuses zeroes, and a slot changes hands only while no zero is prepared.

**When to move.** Only a home that has been both busy (25,000 accesses a second) and 1.4 times the average for three
seconds sheds slots. A light or even load moves nothing, and neither does a single hot slot, which would only swamp the next home.

The simulator moves the very slots that are being written, in a third of its runs and under all its faults.

## Where a slot goes
At first, to the idlest home. A trace on RACK showed a thousand reads waiting 270 ms for one slot to arrive at such a home: its leader also led a swamped one, so half of the early moves relieved no machine.
Slots now go first to the homes of the idlest leader. One run each, on the same machines, with a swamped leader lost in both:

| sections/s | even load | 4 to 24 s | 34 to 45 s | sections over 0.56 s, from 4 to 24 s |
|---|---|---|---|---|
| the idlest home | 105,031 | 78,838 | 104,455 | 1,513 |
| the idlest leader | 108,234 | 84,609 | 95,620 | 973 |

We had expected recovery in half the time, and it took as long: moves end when the *homes* are even, which takes as many. We kept it for the fewer slow sections while it is worst.
The lower rate afterwards is within what these machines vary by, but we have not shown that it is noise.
