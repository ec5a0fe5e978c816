# Backups and restores in bounded memory

**The problem.** A backup and a restore each held 85 to 89 bytes for every object of 256 bytes. For the customer's 2 TB that is about 700 GB in one process.

## The options
| option | verdict |
|---|---|
| The heap's raw books in the backup, with a file for each lane and a manifest | Reasoned against, and not built. It needs a new format, and a second path for restoring into a cluster of another shape. |
| **The same file, streamed** | Chosen. The format stays, and one path serves every shape. |

## What changed
- A backup spools the heap's books to a temporary file with no name, and streams the list of blocks from there. That costs disk: up to an eighth of the data.
- A restore writes the books in the order of their addresses, so it holds only their newest pages.
- Up to four lanes fetch, all at one stamp.
- Sets of pages are bitmaps.
- A restore has 48 writers instead of 16. With 96 it peaked at 741 MiB for 512 MiB of data, which is too near the aim of 1 GiB.

**These changes were not timed one by one.**

## Figures
`bench/backup/run` on a quiet machine of 32 cores backs up 12 homes, restores into 18, and checks every object. The runs of 1 GiB were made in turn, on the disk. That of 8 GiB had its directories in memory.

| | backup, s | its peak, MiB | restore, s | its peak, MiB |
|---|---|---|---|---|
| `94057aa9`, 1 GiB | 1.6; 1.2; 1.1 | 456; 425; 460 | 7.3; 7.2; 7.1 | 614; 605; 601 |
| `e7fc1332`, 1 GiB | 1.5; 1.3; 1.5 | 203; 203; 206 | 3.8; 4.1; 4.2 | 325; 327; 328 |
| `e7fc1332`, 8 GiB | 29.9 | 203 | 25.3 | 346 |

Memory hardly grows with the data now, and is well under the aim.

**The aim of a restore three times as fast is missed:** it is 1.8 times at 1 GiB, and that includes all that the nodes gained between those commits. The old code was not run with 8 GiB.

**A backup is no quicker,** for all its lanes. With eight times the data it took twenty times as long, in that one run.

## Why that backup took 30 s
It was the virtual machine's first touch of fresh memory, as the file grew. Single runs on a fresh machine of 32 cores, in this order:

| file | seconds | of CPU in the kernel |
|---|---|---|
| 1 GiB, on the disk | 2.5 | 2.7 |
| **the same, dropping what is flushed from the page cache** | 1.5 | 1.1 |
| as at first | 3.6 | 3.4 |
| 8 GiB, in memory | 31.8 | 34.1 |
| the same, once that file was deleted | 7.8 | 7.2 |
| **8 GiB, on the disk and dropping** | 10.5 | 7.7 |

So a backup's time is in proportion to its data, and it now drops those pages. The price is that a restore just afterwards reads the disk. `bench/backup/run` reads the file first, so that all releases restore from the cache.

## What limits a restore
**Two waits are gone.** Closing and opening the cluster each waited 0.3 s for a current view, which a restore does not need: nobody else can do either during its turn. Closing now takes 0.06 s.
A restore of 1 GiB then took 3.2 and 3.3 s, against the 3.8 to 4.2 above. Those runs were not in turn, nor on one machine. Against 0.1's 7.2 s that is 2.2 times.

The rest is 0.2 s to check the file, and 2.9 s to write. Nothing else that we tried helped. Single runs of 1 GiB:

| | on the disk, s | directories in memory, s |
|---|---|---|
| **48 writers, six nodes** | 3.2; 3.3 | 4.6; 3.6 |
| 24 writers | 4.4 | |
| 96 writers | 3.9 | 3.4 |
| 160 writers | 3.5 | |
| twelve nodes | 3.9 | 3.3 |
| the allocator gives no memory back | 3.8 | |

**Three times would be 2.4 s, and it is still missed.** Two limits lie there, for each GiB:

- **The disk.** Six `dd` processes took 2.1 and 2.8 s to write what three replicas must log. The nodes wrote half as much again, since checkpoints are brought forward even while the log is no longer than the data.
  To put those off would bunch them later, under the job. That was not tried.
- **The restore's one lane** used 1.9 to 2.5 s of CPU, chiefly to encrypt, copy and send. Each node's loop used 1.6. A lane is an epoch, and [a restore's right is one epoch](restores.md), so more lanes need a change of protocol.

On three cores of a crowded machine the nodes' CPU is the limit, and little is gained. In turn and with the directories in memory, `94057aa9` took 18.9, 16.8 and 14.3 s, and `67b018e8` 11.8, 16.4 and 13.0.
The latter's backups peaked at 105 MiB, and its restores at 345.
