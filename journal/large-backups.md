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

**A backup is no quicker,** for all its lanes. With eight times the data it took twenty times as long, in that one run. We did not trace why.
