# An attempt to break reclaiming, growth and expiry

By a model that wrote none of the code, on real processes of one crowded machine. It judged answers, and no times.

## What was found
| bug | how it showed | test |
|---|---|---|
| **A write by hand soon after a free was lost.** | With the heap empty again, a word was written where a small block had been. In 6 of 6 trials within 0.9 s of the free it was zeroed, at once or after a later failover. | `what_is_written_by_hand_after_a_free_stays_through_failovers_and_moves` |
| A restore that wrote a page of entries twice, after a lost answer, had the data zeroed that was placed by hand beside those blocks. | By reading, and then in the simulator. | `a_page_of_entries_that_is_written_twice_frees_nothing` |

Both tests failed before [the fix](../decisions/reclaiming.md#what-makes-a-page-dead). No block of the heap's lost a byte, before or after it.

Data that is placed by hand still goes if a block shared its page and was freed later. The manual said that it stays, and is corrected.

## Reclaiming
Each of eight programs kept a model of its own blocks, of 16 bytes to 3 MiB. It allocated, freed, added and wrote blindly, also in loads and in tries that stayed open for over a second. It read all its blocks after each section.
Two more did the like in calls, and filled and emptied maps and queues. Meanwhile nodes were killed, singly and all at once, paused, added and removed, programs were paused, and slots were moved.

After the fix there were three runs of 150 s, with 124 faults. One was plain. One had every page evicted, and lay at the seam. One was at level 2, with programs of 0.3.0 and its nodes coming and going.

| promise | checked | wrong |
|---|---|---|
| A live block keeps its bytes, and a new one is zero. | 3,369 sections, 443 of them loads | 0 |
| So does one that a call has allocated, and each call counts once. | 93,781 calls, nearly all sent to an executor | 0 |
| A read-only try from before a free still reads the block 1.6 s later. | 253 | 0 |
| Maps and queues keep their entries, also past the seam. | 339 rounds of 400 entries each | 0 |
| No block is zero after the restore of a backup that was taken amid frees. | 6 files and 6 points of a folder, with a node killed as each restore began | 0 |
| Data that is placed by hand beside blocks stays through a restore. | 33 pages, in 4 restores, before the fix | 0 |
| Freed pages come back. | 24 KiB stayed in use in the plain run, with one block of 8 KiB and a root | |

The run at level 2 kept 3 MiB, which was not traced. The likely cause is that homes ask each other about a moved slot's pages only at level 3, and 0.3.0 notes no frees.

## Growth
All of these held.

- Level 2 refuses, and a program of 0.3.0 keeps the level down. Smaller, oversized and malformed sizes are refused, and so are a program's and a read-only key. An odd size is rounded up to a page.
- A program with a mapping in the new range is named, also a read-only one. A paused one with plain pointers fails its sections with its own memory untouched, and works again once it has unmapped that.
- Six growths ended beside a paused program and a backup, with the command killed, each node in turn, or all. The program read the new range when it woke. Of two orders at once, one was refused.
- The cluster file from before the growths served a space of 16 TiB. Its last word could be written. Accesses and blocks across the seam were refused.
- Both kinds of backup of that space were restored into clusters that were founded with it or had grown to it. One that was too small was refused.
- A cluster in cells grew with a node dead.

## Expiry
A build whose day lasts 15 s ran through eight kills of one node or all. A killed program's three commits and three open tries were answered rightly until 18.9 s after its death, and were then `HF_FORGOTTEN`.
Three programs were paused for four such days amid calls and sections, and each of their 58,839 counted once.

## A changed test
`cgroup-parent-limit` is as strict as the finding's original. Its first try is the original with cold pages ruled out, and fails on `1b1e4761` in the same words.
Its second adds a bound on memory, but reads that only at the end, and not the peak.

## Not checked
- No commit ended as `HF_UNKNOWN` and no call as `HF_FORGOTTEN`, since no link was cut and no fault outlasted a timeout. Only the simulator has those.
- `init`'s printed needs were not measured, and nor were `status`'s figures for the room that is left.
