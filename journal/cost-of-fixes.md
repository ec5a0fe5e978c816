# What the last round's fixes cost
Each bug's own file has its cost. This entry has the speed, which was measured for all the fixes together, and the costs that a user meets first.

## Speed
`b30b8ef7` and `bda03cd0` ran in turn, three times each, on a quiet machine of 32 cores with `bench/box`. Every run verified its data. The figures are medians, with the range of the rates.
[box.csv](../bench/results/box.csv) and [linked.csv](../bench/results/linked.csv) have the runs, as the sitting `cost-of-fixes`. What the second readings changed came later, and was not timed.

| workload | sections a second before | after | ratio | median section | p99 |
|---|---|---|---|---|---|
| `rewrite` | 61,500 (59,900 to 64,200) | 45,300 (40,900 to 45,300) | 0.74 | 9.1 to 12.0 ms | 26 to 41 ms |
| `rewrite`, offered 1,000 a second | | | | 1.8 to 2.8 ms | 2.9 to 6.0 ms |
| `trees` | 13,200 (12,400 to 14,000) | 8,800 (8,500 to 8,900) | 0.66 | 17.7 to 27.1 ms | 49 to 68 ms |
| `queues --calls` | 33,400 (32,300 to 36,200) | 26,700 (24,900 to 28,500) | 0.80 | 20.0 to 21.5 ms | 48 to 69 ms |

The loss was not split among the fixes. Four of them lie on every section's path:
- a second flush for each commit, which records [the log's end](bug-last-frame.md);
- a round trip to the root before [a writing try's first read](bug-stale-null.md), and two more for a call;
- a [checksum](bug-rotten-memory.md) over each KiB that is read or written in memory;
- a second pass over each record on the wire, for [its nonce](bug-copy-reuses-nonces.md).

## New waits
- With one member of three dead, a second one's restart waits for the first, or for `holdfast give-up`. This gives up promise D30 on purpose: keeping it [lost writes](bug-two-old-disks.md).
- When most of a group restarts beside [an empty disk](bug-old-and-empty.md), or one that has lost the record of its log's end, the group waits for `give-up`.
- After a power loss the root waits while half or more of the nodes that are [not its members](bug-former-three.md) are silent.
- A lost group takes a whole [salvage](bug-discarded-serve.md) and a restore into a new cluster.
- A home whose replicas are [in dispute](bug-disputed-reads.md) serves nobody, and one flipped bit in a page stops its node.
- A home's writers are held back after they have [outrun a copy](bug-endless-copy.md).

## Formats
The wire is version 37, the disk format 18, the cluster file 3, backups 3, and the collections' layout 2. Data from before is carried over by a backup with the former version, and a restore into a new cluster.
