---
status: fixed
---
# many-frees: a section that freed many blocks made a round trip for most of them

**How it showed.** A plain `holdfast chaos` on four cores ended in `large-free`, whose errand did not finish in its 180 s, and so never made its final read.
That errand allocates 160,000 pages, and frees every other one in each of two sections. On an idle cluster it made 30,906 round trips to allocate, 13 for the first frees, and 46,153 for the second. Nothing was lost or wrong.

**Found by.** The check of the promises, on real processes.

**Cause.** A free reads one line of the heap's entries, and left it to the cache to fetch the neighbours. The cache does not fetch or serve lines that seem write-hot, and keeps their heat in a table by hash.
The first section changes 640,000 lines, and the table has 262,144 places. That this made most lines seem hot was found by reading, and not measured.

**Fix.** A try that has freed 32 blocks, and goes on at two or more to a run, has all of a run's entries sent with the first, as [extras](../../crates/core/client/clients.md).
Those need no cache, and leave out lines that are in use. A prefetch would have waited for a neighbour's locks, even those of a try in doubt, and in a retry it would have claimed the neighbours' lines.

**Test.** `cache::many_frees_take_a_round_trip_for_each_run_and_not_for_each_block`, in the library's `sections`. Without the fix it counts 512 round trips for 512 blocks. The errand's second frees now take 9,976.

**Cost.** Up to 8 KiB for each such run, on the wire and in the try's memory. No format changed.

## What is left
The errand still makes 41,000 round trips in place of 77,000, three quarters of them to allocate. At a load of 150 to 170, on cores that it shared with a build, `holdfast chaos --faults large-free` still ran out of time.
In a second run, at a load of 70 to 130, the errand ended after about 150 s and the final read was made. That run failed P6, with 14 sections of up to 3.2 s. Those listed came shortly before the errand's end, with no election, and were not traced.
A section that has lost twice takes no extras, and they do not help one whose blocks lie in different runs. Those [prefetch](many-frees-are-slow.md).
