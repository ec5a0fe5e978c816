# Release 0.4 on one machine

The runs behind [the page on performance](../../docs/reference/performance.md). Each is a row of [final-box.csv](../../bench/results/final-box.csv), in the order in which they ran. **Every run that finished was verified.**

## Method
Three sittings on 2027-01-10, each on a fresh virtual machine of 32 EPYC cores with one ext4 disk. Each run had a fresh cluster, and the builds took turns.
0.4 was built by `packaging/profiled-build`, and in the first two sittings a checksum showed that nothing rebuilt it. 0.3 is `3d4daf35` and the baseline `8a5f903`, both by `cargo build --release`. Today's `bench/linked` was built against each library.

| sitting | 0.4 is | the host took |
|---|---|---|
| `robbed` | `37a14dbd` | 10 to 28% of the cores in the runs of a minute |
| `last` | `93bdb21d` | at most 1.1%, but for one run of 0.3's `trees` (3.8%), and up to 18% in the last minutes |
| `variants` | `38618c85` | at most 0.6%, over each whole run with its loading |

We chose the second machine by a probe of 15 s, before any benchmark ran: it lost 1.2%. One that lost 6.7% was given back unused. The third was taken as it came, and that sitting was not repeated.
Three small fixes to the core came after `93bdb21d`, and were timed only in `variants`: to reading ahead in retries, to idle nodes' beats, and to the log's room.

## What we learned
| ratio of medians | target | `last` | `robbed` |
|---|---|---|---|
| the main job for a minute, to 0.3 | 1.7 | 1.55 | 1.09 |
| to the yardstick | 0.7 | 0.62 | 0.68 |
| to PostgreSQL (one run; three) | 4 | 3.99 | 1.54 |
| to the baseline | | 1.93 | 0.74 |
| in memory, to 0.3 (20 s; 60 s) | 1.3 | 1.23 | 0.63 |
| a faulty run, to a run without faults | 0.9 | 0.96 | |
| cold `route`, to 0.3 | 0.95 | 1.22 | 1.17 |
| DISTANT `queues --calls` for a minute, to 0.3 | 7 | 12.7 | |
| `queues --one --calls`; the library's `Queue`, to Redis (one pair each) | 2 | 1.82; 2.64 | |

- **The host decides more than the release does.** The yardstick fell from 116,700 to 29,800. In `robbed`, 0.4 in memory made 25,400, 65,800 and 23,900, as the host took 27, 14 and 28%. One of its runs on the disk had a section of 2.3 s, which we did not trace.
- The baseline, the yardstick and PostgreSQL ran for 10 to 20 s, and short runs flatter on these disks.
- **`route` is not behind 0.3,** as [an earlier build's runs without a profile](linked-data-in-turn.md) had suggested.
- **Calls do not decay:** each third of each minute made 26,300 to 27,300 a second. 0.3 fell from 3,100 or more to 1,450 or less.
- **With hops of 8 to 12 ms the slowest call took 2.7 to 3.3 s.** Those runs kept no timeline, so we do not know whether it was [a cold executor](../bugs/cold-executor-far-away.md).
- An open loop served 60,000 a second with a p99 of 16 ms. At 70,000 it fell behind, and shed arrivals.

## The variants
The sitting `variants` had a quiet host, and three runs of 12 s for each. Cells are thousands a second, in the order of the runs.

| | 0.4 | 0.3 | ratio of medians | target |
|---|---|---|---|---|
| `--zipf 0.5` | 66.6; 62.6; 65.5 | 55.3; 44.4; 38.8 | 1.47 | 1.5, missed |
| `--hot-homes` | 63.6; 60.8; 40.0 | 37.9; 36.5; 42.5 | 1.60 | 1.5, met |
| `--whole-pages` | 7.45; 4.69; 2.65 | 3.26; 3.32; 4.85 | 1.41 | 2, missed |
| no option | 72.5; 62.4; 71.9 | 51.2; 52.7; 41.7 | 1.40 | |

**In the third round 0.4 was behind 0.3** with hot homes and with whole pages, though the host took nothing. We did not trace why. With whole pages the runs spread too widely to show a gain.
The slowest section took 0.77 s with 0.4, and 0.75 s with 0.3.

The earlier sittings have no pair on a quiet host, so they decide nothing. Cells are thousands a second, with the per cent that the host took. In `robbed` the disk stalled too, with little stolen.

| | 0.4, `robbed` | 0.3, `robbed` | 0.4, `last` | 0.3, `last` |
|---|---|---|---|---|
| `--zipf 0.5` | 8.6 (3); 18.5 (15); 40.1 (5) | 30.0 (11); 16.0 (2); 21.4 (15) | 15.1 (12) | 41.4 (0); 13.6 (17) |
| `--hot-homes` | 17.0 (2); 12.8 (13); 36.3 (7) | 17.4 (16); 17.3 (3); 18.9 (12) | 16.2 (18) | 41.5 (0); 12.5 (18) |
| `--whole-pages` | 2.6 (4); 2.4 (9); 3.6 (1) | 3.4 (3); 1.7 (1); 2.3 (1) | 2.3 (12) | 2.7 (0) |

In `robbed`, one run of 0.4 with whole pages had a section of 2.2 s.

## What did not run
`bench/box --language c` and `c++` were each cut off by our limit of 60 s, so they have neither figure nor verdict. Each loads and verifies the gibibyte from one thread, and the host had turned busy by then.
Afterwards, side by side on four shared cores and in memory, C loaded in 36 s with `cb7fbda9` and in 35 s with 0.3, and both verified a run of one second. So did C++ with 0.4. So our limit was probably too short.

Time ran out before `bench/overload`, `bench/tiers`, `bench/catch-up` and `bench/porting`, and before more rounds of the single queues.
