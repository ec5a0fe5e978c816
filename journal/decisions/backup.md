# Backup and restore

**The problem.** A consistent copy of a sparse 2 TiB space while it is written, which another cluster can take in with
every pointer intact.

## Getting one moment
| option | verdict |
|---|---|
| One read-only section | Built first. It is consistent by a promise that is already checked, and holds up nobody. But heavy writes or a failover take its old versions away, and it had to start again: see the last table. |
| Copy the changed *pages* again, then freeze writers briefly | On paper. At 60,000 sections/s the main job dirties 2.8 GB of pages a second, so the changed set never gets small. |
| Each home's checkpoint stream, cut at one time | On paper. It cannot be starved, but streams are exact only as of their own ends, and adds are applied out of order, so the cut needs each patch's undo and every prepared try. A new leader would start its stream again. |
| **Passes over the changed *lines*, until one fits in one section** | Chosen. The same load changes only 180 MB of lines a second, and a leader already knows when each line last changed, so it costs no memory. A lost section loses no work. |

**Wrong guess:** that catching up cannot converge under random writes. That is true of pages only.

A new leader knows only pages' times, so after a failover one pass has that leader's changed pages whole. The file is the passes one after another,
which keeps it a stream with one chain of checksums, and a restore lets each pass end before the next begins. The passes shrink only while the one
backup process copies faster than the whole cluster changes distinct lines. FLEET at 250,000 sections/s changes 740 MB a second, so that is near
its limit, on paper; the next step would be a copier on each machine.

It asks for 16 MiB at once over all homes, past the cache, while another thread checksums and writes, with a flush every 32 MiB. The heap's books are
decoded at the end.

## Finding the pages
Following the heap's blocks would miss memory that was written without being allocated, and read all of a huge block that is
nearly empty. So each home lists its pages, as runs with a bit for each page. The list must include pages that only a
prepared try has touched, and say which slots it covers, or a slot in mid-move would be silently missing. The simulator takes
backups in storms, drops their tries at random, and compares the copy with the last try's ordinary reads: 1,264 in 3,000 seeds, 852 of them in several passes, none wrong.
Its first run did fail, since a copier that had nothing left to fetch called the copy whole for a later try than its own; now a new try always makes another pass. A leader builds its list in
one go, which we have not timed on a home of many GiB.

## The books do not travel
Where the heap's books and the roots lie depends on the number of homes, and the trees' depth on the size of the space. So the
file holds blocks and roots as lists. Replaying them with `alloc_at` would cost a round trip a block (on paper). Instead the
heap's own code runs on a map of pages in memory, and the restore writes those pages like any others. That also finds
overlaps, and a space that is too small, before the first write, and makes a second run write the very same bytes.

## A restore that dies
A marker in the space would make every attach depend on one home. Writing the roots last would let a program find no root,
and allocate over half-restored data. So the mark is in the root's view, with the backup's checksum, and the root gives
programs no epoch until it is cleared. That kept programs out, but not other restores: see [restores](restores.md).

## Measured
Six nodes and 12 homes on 16 cores of a busy machine, under `rewrite` with 625 threads that never pause, and the file on the nodes' disk; one run each. "Kill" is a
`kill -9` of a leader 0.7 s into the backup. Each copy was restored onto 3 nodes and 7 homes, where `rewrite --verify-only` found the balance conserved and every update there once.

| data | budget | | sections/s | backup | passes | changes | slowest section |
|---|---|---|---|---|---|---|---|
| 1 GiB | 16 MiB | kill | 72,193 | 1.5 s | 3 | 197 MiB | 132 ms |
| 3 GiB | 256 MiB | kill | 45,737 | 4.0 s | 2 | 262 MiB | 143 ms |
| 1 GiB | 256 MiB | `--whole-pages` | 8,136 | 1.3 s | 1 | | 303 ms |
| 1 GiB | 32 MiB | `--whole-pages`, kill | 6,543 | 1.6 s | 3 | 150 MiB | 578 ms |
| 1 GiB | 2 MiB | not restored | 40,335 | 2.0 s | 3 | 92 MiB | 130 ms |

No load that we tried outran it, so giving up after twelve passes has never been seen to happen.

**As one section, before.** Four nodes on a shared machine at a load average of 60 to 130, so rough; one run each.

| | |
|---|---|
| backup of 1 GiB under `rewrite` at 7,600 sections/s, default budget | 3.2 s with the final flush, first try |
| the slowest section meanwhile | 1,763 ms, against 134 ms without. The file was on the nodes' own disk |
| the same at 21,900 sections/s, into a file in memory | 0.86 s, first try; slowest section 139 ms, against 67 ms without. So that stall was most likely the file's flush |
| at 25,400 sections/s, with `--memory-budget 2MiB` | starved, as in the next row |
| 256 MiB at 2,100 sections/s, with `--memory-budget 128KiB` | starved: both tries failed with the advice to raise the budget, and the load was verified |
| restore of the 1 GiB onto 3 nodes and 7 homes, after a `kill -9` of the first attempt | 10.4 s; `rewrite --verify-only` found the balance conserved and every update there once |
