---
status: fixed
---
# A bulk transfer filled a narrow link for 2 s at a time

This covers backup-stalls-cells and restore-fails-as-link-narrows. Models testing stored data and the operator's tools found them.

**How it showed.** With cells and links of 50 Mbit/s, a backup caused up to 45 elections, and a small section took 7.8 s. A restore gave up when its link fell from 200 to 4 Mbit/s.

**Cause.** The window grew until a step took a fifth of the timeout, and heartbeats waited behind that. Sections that timed out together were all sent again together.

**Fix.** The [window](../../crates/core/client/src/window.rs) grows only while a step takes less than one and a half times the quickest, plus 50 ms. It still shrinks only at the old bound: otherwise busy nodes would pass for a narrow link, and a backup would fall behind its writers. Such a step also resets the quickest, or the window would never regain its size on a longer way. A restore repeats its sections one at a time.

With cells that was not enough, since a packet that a burst loses holds up a connection which all share. So a backup there allows 10 ms, and starts at 12 KiB for each node. Single runs with six nodes, on a crowded machine:

| allowance, first window | slowest section | elections |
|---|---|---|
| 50 ms, 256 KiB | 3.3, 0.6 and 0.6 s | 11, 19 and 9 |
| 20 ms, 64 KiB | 0.6 and 0.8 s | 5 and 10 |
| 10 ms, 64 KiB | 0.2 s | 0 |
| 5 ms, 64 KiB | 0.3 s | 2 |

**Cost.** Less is under way on a slow link, or to slow nodes; the loss of speed was not measured. The least window is still 256 KiB, and a restore's section 1 MiB, which fill a link of under about 20 Mbit/s for longer than a failover.

**Tests.** `no_step_fills_a_link_of_50_mbit_for_as_long_as_a_failover`, and `sections_that_have_timed_out_together_are_run_again_in_turn`.
