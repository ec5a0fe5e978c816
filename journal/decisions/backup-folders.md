# Backups by all nodes at once, into a folder

**The problem.** [One process](large-backups.md) made every backup and every restore. By measurements at 4 GiB a node, 2 TB would take it 32 to 45 minutes to back up and 2 to 4 hours to restore,
against a rerun of 40 minutes. Each backup copied everything, and [programs could outrun it](../bugs/backup-outrun.md).

## Getting one moment
Only the last of these was built. The others were reasoned about.

| option | verdict |
|---|---|
| A follower copies its checkpoint and then its log, and each leader logs a cut | It needs no old versions, and reads cold pages in order. But it is a new command of the log, must pause slot moves and keep the log from being recycled, and starts again when that follower dies. An increment is all the log since the last: 0.8 TB an hour for the main job, and the nodes would have to keep that. |
| A leader streams its pages, and copies each before it is overwritten | A write to a cold page would have to read it, and applying never waits. A failover loses the cut. |
| **The single file's passes, by a worker beside each node, one stripe at a time** | Chosen. The homes answer the same two questions as before, so failovers, moves, tries in doubt and cold pages were dealt with already. An increment is one more pass, and has each changed line once. |

The price is that all data passes through the leaders and a loopback connection, and that a cold page is read in like any other.

## Not being outrun
If the folder takes changes more slowly than programs make them, they must pile up somewhere, or programs must wait. A log only moves that bound to the disk.
So after two passes in a row that do not halve, leaders limit the bytes that tries change, as live migration does. The limit starts at a quarter of what the last pass copied, and halves from there.

Leaders had such a limit for streams already, but it holds back for good a try of more than a second's worth. This one lets any try pass, and has the next ones wait.
Holding log entries back was considered first. It bounds no rate, since each entry then takes all that is in flight.

A read-only key must not hold programs up, so the single file has the limit only with the operator's file.
A file that hung kept the limit on for good. So the command lifts it after 10 s with nothing copied, and sets it again with the next round.

## Restoring
| question | answer |
|---|---|
| A restore's right is [one epoch](restores.md). How do many write? | The note that already kept a restore's slower copy out does the same for workers. They only needed leave to join. |
| With which key? | A node's key, as a client, only reads, and its links are rationed. Widening that would touch every check of rights. So the command grants a program's key, and revokes it before it opens the cluster. The key's id follows from the restore's epoch, so nodes revoke it themselves if that ends first. |
| In which order? | None. A part's pages ascend, so a worker merges a stripe's parts as it reads, and writes each page once. |
| Into another shape? | The data goes the same way. The command turns the heap's books into a single file of no pages, and restores that. This step does not grow with the machines. |

A worker is a child process, so that a mount that hangs holds no thread of the node, and the node links no library of programs.

## When a later backup copies everything
Stamps recur if all nodes go back, so a point is added to only within its timeline. `give-up` and `trust-disks` can lose commits that a point has, and the view keeps no lasting record of those.
So any order of the operator's also ends the chain. That is more than is needed: `add` loses nothing.
The command looks for an order after each pass too, since a pass may have [waited for one](../runs/checks-0.4-backups.md).
All that missed a home that goes back by itself, so it now [compares each group's voters](backup-pasts.md) as well.

## Figures
**The aim, eight times the speed of `3d4daf35` on 16 machines, was missed:** [a backup was 7.6 times as fast, and a restore 2.6](../runs/large-data-on-16.md). `bench/backup/run --folder --new-homes 12` times this kind on one machine.

That run showed workers whose window stayed just under 2 MiB for good. It held one section of 1 MiB, and so never carried enough to grow. A section is now an eighth of the window at most.
These are restores of 192 MiB into three nodes on four cores, with the files in memory, in turn, and without link-time optimisation. The 16 machines were not run again.

| a section's share of the window | 8 to 12 ms a hop, seconds | no delay |
|---|---|---|
| all, as it was | 13.6; 13.6; 13.5 | 3.1; 3.3 |
| a quarter | 10.8; 10.4; 9.8 | 2.7; 3.4 |
| **an eighth** | 8.0; 7.5; 8.3 | 2.5; 2.8 |

On one machine the nodes take three quarters of a restore's CPU, most of all for the kernel's clearing of new pages. So more workers cannot help there.

These are single runs of one unoptimised build, with three nodes and six homes on four cores of a very busy machine, and all files in memory. They show where the work is done, and not how it scales.
The backups of 512 MiB ran beside `rewrite` at 2,067 sections/s, whose slowest took 441 ms. Both restores were verified.

| | file: seconds | its command's CPU | folder: seconds | its command's CPU |
|---|---|---|---|---|
| backup | 1.5; 1.5 | 1.2; 1.1 | 1.1 | 0.05 |
| a later one, of 14 MiB | as the first | | 0.3 | 0.03 |
| restore | 6.1 | 2.6 | 6.9 | 0.2 |

So the one process that was the limit now does a twentieth of the work, or a tenth in a restore. On shared cores a restore is no quicker, and was slower here. A worker took 62 to 117 MiB.
2 TB in 15 minutes is 35 MB/s for each of 64 machines. The folder must take 2.2 GB/s for that, and yield twice as much to a restore, which reads it once to check it.

## Not done
- A restore does not give a stripe to the machine that holds its parts, since it cannot tell which that is.
- No command deletes old points, or merges a chain's parts. A chain [ends at 64 parts](../bugs/long-chain-swells-worker.md) instead.
- A job whose worker dies starts its stripe again, and a restore that is cut short starts from the beginning.
- The seeded storms of the simulator still drive only the single file's copier. Stripes have a staged test with seeds of its own.
