# Voting before the replay

## The problem
A restarted node read and applied its whole directory before it listened. That took 5 to 8 s with 4 GiB of data, and 17 to 23 s with 12 GiB. At 2 TB on 64 machines a node has 96 GiB, and would have no vote for 2 to 5 minutes.
A second crash in that time stopped its groups.

## The choice
Raft starts from the end record's outline, and the state is read while the node runs. [recovery.md](../../crates/core/replication/recovery.md#voting-before-the-replay) has the rules. No format changed, so an upgrade can still be rolled back.

Only the chosen design was built. The others lost on paper:

| option | why not |
|---|---|
| Check the disk first, without applying | It grows with the data: 96 GiB and a log of as much take over 3 minutes at 1 GB/s. It is not needed, since the others commit the admission without this disk. |
| Put the members into the catalogue | A new disk format. The admission carries the whole configuration anyway, and nobody votes before it. |
| Start at the commit index, and have the leader send the rest again | My first plan. A leader drops the entries that all have acknowledged, so it would have to send a copy. Placeholders keep the positions instead. |
| Keep new entries in memory until the replay ends | Minutes of log are tens of GB. They are read back from the disk. |
| Replay each group by `DiskOp::Read` | It reads the shared log once for each group. |
| One way of starting | Setting a replica aside needs a log that nobody writes to. So the full replay stays for damage, and small directories use it too, since it costs them a second and spares a restart. |

## What turned up
- A start searched every block of every spare segment, and flushed every segment. Both grow with the log, so a deferred start does neither.
- A node that answered `status` while it replayed made `holdfast run` take a recovery election's wait for a lack of disks. I found that by reading. Such a node now gives no status. It still sends test bytes back, which tells `status` that no firewall is to blame.
- The simulator's first replays were over in 0.1 s, and none of 2,400 seeds elected a replaying replica. In storms they now stand still for up to 6 s first, and 300 seeds had such an election.
- The planted bug that lets a replaying replica lead passed its first two tests. Its machine applies no ceiling, so it answers no read anyway. The test now asks the root who leads.
- [The model](../../testing/model/src/replays.rs) was written just after the code. Its rule "caught up before voting" had no counterexample among three nodes, since both others have everything. It now leaves out the admission as a whole.

## Spills
A node with cold pages [could log only a sixteenth of its memory](../bugs/cold-replayer-stays-behind.md) until it had replayed. Only the last of these cures was built.

| option | verdict |
|---|---|
| A base in mid-replay, which restates the later entries from the disk | It copies minutes of log for each base. |
| A base that keeps the old one's place in the log | A new record, and every reader of the log must skip entries. Nor does it help a start that meets damage, which replays first and cannot write a base. |
| **A fold into a file that no base names** | No format or protocol changes, and either kind of start can do it. A killed node loses the work, and a home has two files for a while. |

A replaying replica also refused missed entries whose home was larger than its memory. The tests' homes were just small enough to hide that.

## Figures
`bench/catch-up --steps vote --homes 6 --threads 32 --log-limit 1GiB`: three nodes on four cores of a machine with a load of 90, and one shared disk. A second node is killed as soon as the first votes. The new build had no LTO. Every run verified.

| data; directory | build | votes after | has replayed after | slowest section |
|---|---|---|---|---|
| 1.5 GiB; 2.3 GiB | 0.3.0 | 7.2 and 4.7 s | the same | 205 and 254 ms |
| | this | 0.45 and 0.49 s | 5.9 and 4.5 s | 222 and 188 ms |
| 154 MiB; 254 MiB | 0.3.0 | 0.8 and 1.4 s | the same | 182 and 441 ms |
| | this, which replays first at that size | 1.3 and 0.5 s | the same | 163 and 168 ms |

At the larger size all seven replicas were still replaying at the second kill, and the largest node took 110 MiB more.
An earlier run offered 2,000 sections a second, which those cores could not do even when all was well. It voted after 0.44 s, and its backlog grew to 5.1 s.

**For 2 TB,** by reasoning: the vote waits for the end record, one block of each spare segment, the deletion of those segments, and one admission. Only the two in the middle grow, to some hundreds of files, so it should stay at a few seconds.
The replay takes its 2 to 5 minutes as before, and so does a restart of all nodes. A node that was down for longer than its leaders' logs in memory reach, an eighth of each home, needs copies before it votes.
