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
