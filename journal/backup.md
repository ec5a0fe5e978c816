# Backup and restore

**The problem.** A consistent copy of a sparse 2 TiB space while it is written, which another cluster can take in with
every pointer intact.

## Getting one moment
| option | verdict |
|---|---|
| One read-only section | Chosen. It is consistent by a promise that is already checked, and holds up nobody. It can be starved. |
| Copy again what changed, then freeze writers briefly | On paper. Under the main job's random writes the changed set never gets small, so the freeze is long. |
| Each home's checkpoint stream, cut at one time | On paper. It cannot be starved, since the old state is in the file, not in memory. But streams are exact only as of their own ends, and adds are applied out of order, so the cut needs each patch's undo and every prepared try. It is the thing to build next. |

So it must be quick: 16 MiB are asked for at once over all homes, past the cache, while another thread checksums and
writes. The heap's books are only fetched during the section, and decoded after it has ended.

## Finding the pages
Following the heap's blocks would miss memory that was written without being allocated, and read all of a huge block that is
nearly empty. So each home lists its pages, as runs with a bit for each page. The list must include pages that only a
prepared try has touched, and say which slots it covers, or a slot in mid-move would be silently missing. The simulator takes
backups in storms and compares them with ordinary reads: 5,587 in 4,000 seeds, none wrong. A leader builds its list in
one go, which we have not timed on a home of many GiB.

## The books do not travel
Where the heap's books and the roots lie depends on the number of homes, and the trees' depth on the size of the space. So the
file holds blocks and roots as lists. Replaying them with `alloc_at` would cost a round trip a block (on paper). Instead the
heap's own code runs on a map of pages in memory, and the restore writes those pages like any others. That also finds
overlaps, and a space that is too small, before the first write, and makes a second run write the very same bytes.

## A restore that dies
A marker in the space would make every attach depend on one home. Writing the roots last would let a program find no root,
and allocate over half-restored data. So the mark is in the root's view, with the backup's checksum, and the root gives
programs no epoch until it is cleared.

## Measured
Four nodes on a shared machine at a load average of 60 to 130, so rough; one run each.

| | |
|---|---|
| backup of 1 GiB under `rewrite` at 7,600 sections/s, default budget | 3.2 s with the final flush, first try |
| the slowest section meanwhile | 1,763 ms, against 134 ms without. The file was on the nodes' own disk |
| the same at 21,900 sections/s, into a file in memory | 0.86 s, first try; slowest section 139 ms, against 67 ms without. So that stall was most likely the file's flush |
| at 25,400 sections/s, with `--memory-budget 2MiB` | starved, as in the next row |
| 256 MiB at 2,100 sections/s, with `--memory-budget 128KiB` | starved: both tries failed with the advice to raise the budget, and the load was verified |
| restore of the 1 GiB onto 3 nodes and 7 homes, after a `kill -9` of the first attempt | 10.4 s; `rewrite --verify-only` found the balance conserved and every update there once |
