# A check of the new ways to read
Pins, reading ahead, held requests and `Order::Summon`, checked on a release build of `b78a4475` by someone who wrote none of them.
All ran on four cores of one machine, whose load was 120 to 320 on 32 cores. So the times say little. Each run was made once.

**No answer was wrong, and nothing was lost.** One bug was found and fixed. The 2 s were missed under overload, and by some long scans.

## What is promised of reads
| [promise](../../docs/reference/guarantees.md) | checked by | result |
|---|---|---|
| Strict serializability (P2) | chaos; the scanner | held |
| No body sees a state that never existed (P2) | chaos; the scanner's sums, inside each try | held |
| A try sees every commit that returned before it began | the scanner, also in tries that fail | held |
| Fences (P4) | chaos: 62 tries refused, 10 open across a fence | held |
| Calls take effect once, and nothing leaks | chaos; `bench/distant` | held |
| Only the same line conflicts | the scanner's quiet lines | held: one try for each section, in every phase without faults |
| A reader does not lose to writers | the scanner, with read-only scans | held: likewise |
| The cache's bound | peak memory of programs with 0, 1 and 8 MiB | 18 to 30 MiB beside 15 to 17 in 0.3.0, and 47 to 76 MiB with scans of 8 MiB each. It was not measured apart from what open tries hold. |
| A cluster at level 2 gets nothing of level 3 | old nodes and programs beside new ones | held: no log has a malformed message |
| 2 s (P6) | all | **not always**; see below |

## Chaos, with cells
| nodes, cells; threads and callers; registers; seed | faults | commits | slowest | verdict |
|---|---|---|---|---|
| 9, 3; 3 × (4 + 1); 16,384; 41 | 12, with slot moves, a pause past a fence, and `mayhem` | 70,677 | 1.37 s | passed |
| 9, 3; 3 × (6 + 1); 4,096; 43 | 16, with cut links of the grid, a lost majority, and two of `mayhem` | 135,995 | 1.29 s | passed |
| 6, 2; 2 × (100 + 12); 64; 42 | 9, with a hung thread and a dead executor | 44,290 | 4.49 s | **broke P6**, and nothing else |

The third was meant to make lines long enough to be held, and was slowest with no fault, beside a compiler. Its `calm` alone breaks P6 on 0.3.0 too.
In turn, old, new, new, old: the slowest took 2.45, 3.33, 2.52 and 2.68 s, with 6,495, 5,878, 6,719 and 6,766 commits. That neither shows nor rules out a small loss.

## The scanner
Chaos prefetches its wide sections, so it hardly reads ahead. [The scanner](../trials/scanner.cpp) does: it sums tables at three strides, either way, in reading and in writing tries, while other programs transfer between rows.
All note the newest version that has returned in a shared file, and each read is held against that. With recent sections in place of read-only ones it reported 381 stale reads in 4 s, so it can tell.

Six nodes in two cells served seven or nine programs, with caches of 0, 1 and 8 MiB and the default. The faults were kills, emptied disks, pauses of 3 s, a node cut off with two programs, a node cut from the root's leader, and a program paused for 6 s.

| run | faults for | wrong |
|---|---|---|
| with writing scans; so many transfers lose that few reads are early | 70 s | 0 |
| with read-only scans; a transfer takes 2.5 to 2.8 round trips where 0.3.0 takes 3, so pins are in use | 60 s | 0 |
| the same, and scans of 400 MiB on nodes with 140 MiB each, so most pages are cold | 50 s | 0 |
| level 2: three nodes and two programs of 0.3.0; then an upgrade under load | 30 s | 0 |

Transfers in programs that were neither paused nor cut off took 1.9 s at most. **Scans of 512 to 2,000 rows in such programs took up to 4.5 s** under faults, and writing ones up to 3.1 s without.
Two such clusters shared the cores then, or the pages were cold, or chaos ran beside them. The cause was not looked for. On 0.3.0, alone on the cores, those figures were 3.4 and 2.2 s.
Alone and with no fault, in turn, old, new, new, old, the slowest scan took 1.69, 0.56, 0.89 and 2.45 s.

## Benchmarks
- **`bench/distant --workload queues --calls --faults kills`,** 400 threads for 20 s, was verified three times: with cells, without, and with new programs on nodes of 0.3.0. Only of the run without cells was it noted that the leak check ran. The slowest calls with cells took 1.64 s, and 2.01 s on the old nodes.
- **`bench/overload --zipf 0.9 --data 64MiB --nodes 3 --homes 6`** works as it is. 64, 256 and 1,000 threads made 2,833, 2,523 and 2,792 sections a second, and 5,000 at three times that load kept 82%.

## Found
- **A huge `HOLDFAST_CACHE_MIB` aborted the program as it attached,** where 0.3.0 runs. The table of missed runs grew with the bound, and is now capped.
- Level 3's golden bytes lacked `ReadAhead`. Nothing else in them changed.
- No test read ahead under faults. `scans_see_whole_and_current_states_while_slots_move_and_leaders_die` now does, in the simulator. It fails with the planted bug `LockedLineSubscribed`.

## Not checked
Scans during slot moves on real processes, real machines, and packet loss. Nothing counts pins, held requests or summonses, so only the round trips show that pins were in use, and nothing shows it of the other two.
