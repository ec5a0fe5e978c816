# An attempt to break backups into a folder

A model that wrote none of [that code](../decisions/backup-folders.md) read it, and ran it as real processes: an unoptimised build of `26437506`, on four busy cores, with all files in memory.
The programs' library and `bench` were those of `b78a4475`.

**The record.** One client allocates, overwrites, zeroes and frees blocks of 256 bytes to 256 KiB, by a rule that follows from each section's number, and notes each number that is confirmed.
A restored point must have a number between those noted before and after its backup. Every block must equal a replay up to that number, and a sample of the freed ones must be zero.
Beside it ran `bench rewrite --ledger`, or a client that rewrites 32 MiB in order.

## Found
| what | how it showed | now |
|---|---|---|
| **A point that was not the cluster's state.** The command looked for an operator's order only at its start. | Of six nodes, a home lost one disk, and had old copies put back for the other two. A backup waited for that home, and `give-up` brought it back. The backup added 0 bytes to the last point, so it kept commits that the cluster had lost. | Fixed: it looks after each pass. The same steps then gave a whole copy, which agreed with the cluster. `an_order_during_a_backup_makes_it_copy_everything` failed first. |
| A new cluster is healthy a moment before it writes at level 3. A restore in between was told to upgrade the nodes. | `each_point_adds_its_changes_and_comes_up_on_clusters_of_any_shape` failed twice in a row. `holdfast run` restores just as early. | Fixed: the command waits for the level. No test forces that moment. |
| Of two backups at once, the loser may say that a part "is missing", since the winner has deleted it. | Once. The winner's point was right. | Left. |
| What a killed backup leaves is deleted only once the next has succeeded. A killed restore leaves its workers' key unrevoked, though nobody has it after 10 s. | By reading. | Left. The guide now says so. |

## Promises that held
| promise | check |
|---|---|
| A point is one moment, with every commit that had returned | 19 of 19 points, of about 100 MiB, in two folders. During backups one node, all nodes or all workers were killed, a node was paused, and workers were slowed. Others came after failovers, `restart` and `remove`. `--verify-only` passed on the 12 that had `rewrite`, the last against its ledger. The other 7 were taken with the first fix, and with a `--memory-budget` of 16 MiB, so that 5 took further passes. |
| A later backup misses no free | The same points. Also 16 MiB that were freed before three nodes were killed in turn, before `down` and `up`, and before `remove`. |
| A restore outlasts faults, into any shape | A node or all workers were killed in 6 restores, and the command in one. About half of all went into another shape. Of two restores at once, one refused. |
| Another cluster's backup into the same folder copies everything | A restored cluster's did, and so did the first cluster's next one. |
| Damage is named before anything is written | Swapped parts, a changed bit, a missing part. The same cluster then took the mended folder. |
| A failed backup harms no point | A full and a read-only folder gave the cause, and left nothing behind. |
| Level 2 is refused | With nodes of `3d4daf35`, and with today's on their directories. |
| `holdfast run` goes on with every commit | With over 64 MiB: after the run, all its processes, its backup, its workers or its nodes were killed in a save, and the run in a restore. Also in a copy of its folder, in a larger space, and in a folder that `3d4daf35` wrote. A smaller space was refused, and nothing was lost. |
| No program outruns it, and the limit ends | With both fixes, a budget of 8 MiB and workers that mostly stood still, six backups limited writes and ended in four passes. Two were restored, and were exact. A program fell from about 50 MiB/s to 1 or 2, and was back within 4 s of a kill of the command. |
| Only the operator names a folder | The files of a program and of a reader were refused. |
| Any name will do | Folders with spaces, quotes and `$`. |

`scripts/lint` passed, and so did the 15 tests of the stored samples.

## Not checked
- More than one machine, a network file system, cold pages, and a user other than root.
