# Followers report to the program, but only under light load

**The problem.** Replication may cost at most 1.5 times on the commit call. Through the leader, a commit is two round trips and a flush, against one
and a flush with a single replica.

**Options, both built.**

1. *Through the leader.* Followers acknowledge to it, and it votes.
2. *Followers report.* The leader fixes its vote before it appends, so each voter that has flushed the entry in its own term can tell the program
   directly. That saves half a round trip, and costs three more messages for each home.

We did not build a third, in which the program writes to the followers itself. The vote depends on the leader's locks, so followers would hold
prepares that the leader may refuse, outside Raft's log.

**Measured** between real machines at 300 sections a second, in turn, p50 of the commit call in ms:

| 1 replica | through the leader | followers report |
|---|---|---|
| 2.80, 2.75, 2.75 | 4.96, 4.58, 4.83 | 4.26, 3.89, 3.82 |

So 1.66 to 1.77 times against 1.39 to 1.52 ([later](../runs/scale.md#the-cost-of-replication) 1.25 to 1.31), close to the 1.8 and 1.4 that we had worked out. On one machine the two could not be told apart. Nor could they in our
first trial between machines (3.71 and 3.74 ms), where three nodes held every home; we did not find out why.

**Chosen: both.** A compute node asks for reports while it has few commits in flight. Under load a section waits for rounds and not for the wire, so we expect
the extra messages only to cost; we have not measured that. There is no loser to remove, since the leader's vote is also the fallback.

**What it cost elsewhere.** A decision can now overtake the leader's own copy of the entry, so a lone thread lost a conflict to its own last commit
([bugs-compute.md](../runs/bugs-compute.md)).
