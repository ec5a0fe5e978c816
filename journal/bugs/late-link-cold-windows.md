---
status: fixed
---
# late-link-cold-windows: over a late link, sections of some size kept losing

**How it showed.** In the simulator, with round trips of 300 to 700 ms on a wide link. Sections of 120 KiB at three homes lost for 40 s and more, with no rival on their lines. At 600 ms, one of 8 MiB ended in `HF_UNKNOWN`.

**Found by.** A second reader of the fix for fenced-by-own-write, in the simulator.

**Cause.** It came with the fix for [fenced-by-own-write](fenced-by-own-write.md). The windows were begun afresh after half a second without bulk and every 5 s, which on such a link is sooner than they can grow.
A try below 128 KiB is not staged. Its small share arrived at once and the others three round trips later, so it was settled. Its retry met cold windows again.

**Fix.** Those two times are now at least 16 and 64 round trips. Links with round trips of up to 30 ms are as before.

**Test.** `sections_of_middling_size_keep_committing_over_a_late_link` and `so_it_does_over_one_that_is_very_late` in the simulator's `starved.rs`.

**Cost.** A late link that suddenly narrows is given a larger burst. And the pacing still costs late links much. The first rows are the slowest section of eight threads in a minute. The simulator's links have no slow start of their own, which flatters the first column.

| | round trip | without pieces | before this fix | now |
|---|---|---|---|---|
| 120 KiB | 150 ms | 0.5 s | 1.8 s | 1.8 s |
| | 300 ms | 1.4 s | over 41 s | 9.0 s |
| | 450 ms | 1.9 s | 42 s | 10 s |
| | 700 ms | 5.3 s | over 60 s | 20 s, and about 50 s in five minutes |
| 16 MiB | 300 ms | 1.7 s | 4.7 s | 4.7 s |
| | 600 ms | 3.5 s | `HF_UNKNOWN` | 12.5 s |
| | 700 ms | 4.0 s | `HF_UNKNOWN` | `HF_UNKNOWN`, with the default timeout of 10 s |

To stage the retries of such tries as well was tried. It gained little, 37 s for 47 s, and was not kept.
