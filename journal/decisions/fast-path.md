# The fast path: what it gained, and what it missed

**The problem.** On BOX, `94057aa9` made 38,000 sections a second, at 400 us of CPU each. The *yardstick* makes 106,000 at 136 us.
It is a skeleton outside this repository that does the same physical work, with both flushes, checksums and encryption. So we rewrote the common path to a budget.

**The main job is now 1.44 times as fast. The aim was 2.5.** These entries have the options, and the changes' own gains:

- [flat-state](flat-state.md): a home's pages, locks and checksums
- [leaders-path](leaders-path.md): flat messages, and decisions that ride
- [rounds](rounds.md): what shapes a node's rounds
- [two-sleeps](two-sleeps.md): the program's side
- [disk-path](disk-path.md): huge pages, a longer log, and why not io_uring
- [nonce](nonce.md): the cipher
- [interrupt-core](interrupt-core.md): the core that is left to the disk

## Every run
*Old* is `94057aa9` and *new* is `4e93178b`, each built with its own release profile. All rows took turns, three times over, on a quiet virtual machine of 32 EPYC cores.
The first four are runs of 12 s. The rest are of 4 s after 1 s of warming, and Holdfast's lone thread had 64 MiB of data. [box.csv](../../bench/results/box.csv) has the options and the other figures, as the sitting `fast-path`.

Every run that finished verified its data. PostgreSQL's first was ended, while it measured, by a limit of 120 s that we had put around its whole script.

| | sections a second | p50, ms | p99, ms | CPU, us a section |
|---|---|---|---|---|
| BOX, old | 38,122; 38,016; 34,300 | 13.9; 13.9; 16.3 | 45; 45; 47 | 402; 406; 416 |
| BOX, new | 55,158; 54,029; 54,744 | 9.8; 9.9; 9.7 | 37; 38; 38 | 271; 275; 271 |
| the yardstick | 103,772; 107,568; 106,221 | 5.7; 5.6; 5.7 | 13; 11; 11 | 136; 133; 136 |
| PostgreSQL | lost; 22,514; 19,791 | 5.2; 5.8 | 15; 17 | 914; 931 |
| four cores, old | 11,306; 13,495; 12,635 | 53.2; 45.3; 47.9 | 111; 88; 98 | 299; 261; 272 |
| four cores, new | 15,856; 17,260; 17,256 | 37.9; 35.1; 34.8 | 77; 72; 72 | 213; 200; 200 |
| `--whole-pages`, old | 6,236; 6,722; 7,150 | 96.8; 90.1; 84.0 | 237; 193; 190 | 1,905; 1,802; 1,730 |
| `--whole-pages`, new | 8,363; 8,504; 8,438 | 70.7; 72.2; 72.2 | 125; 124; 118 | 1,454; 1,420; 1,447 |
| C, new | 59,552; 64,592; 60,742 | 10.0; 9.2; 9.8 | 20; 19; 20 | 273; 250; 266 |
| a lone thread, new | 448; 555; 514 | 2.17; 1.77; 1.89 | 3.5; 2.7; 3.1 | 16,311; 13,919; 14,793 |
| that, with one replica | 442; 578; 524 | 2.24; 1.67; 1.85 | 3.3; 3.2; 3.6 | 5,631; 8,673; 8,434 |
| a lone thread, the yardstick | 500; 563; 530 | 1.98; 1.77; 1.87 | 2.9; 2.5; 2.6 | 4,479; 4,030; 4,420 |

On BOX a node peaked at 681 to 689 MiB, against 667 to 677 before. The program peaked at 214 to 225 MiB, against 521 to 558.

## The faulty run
One run of `bench/box --faults faulty` at `5f6f56b7`, on another such machine, made 48,750 sections a second at 307 us each. Its p99 was 30 ms, and its slowest section took 289 ms.
Each of 14,725,505 acknowledged sections was there exactly once. The nodes peaked at 800 to 895 MiB.

Logs are longer now, so we looked for a sag. The five minutes made 47,400, 45,400, 50,500, 50,900 and 49,500, which shows none. But spans of ten seconds ranged from 37,000 to 62,000, and the worst second made 26,400.

## Against the targets
Ratios are of medians.

| target | measured | |
|---|---|---|
| BOX: 2.5 times the old | 1.44 | **missed** |
| 80% of the yardstick | 52% | **missed** |
| 3 times PostgreSQL, with a goal of 4 | 2.6, from its two runs | **missed** |
| 200 us of CPU a section | 271 | **missed** |
| of those, 70 on the nodes' loops and 90 in the program | [about 100](rounds.md), and [127](two-sleeps.md), in other sittings | **missed** |
| 14 KB written for a section | 15.2, from 17.6 | **missed** |
| four cores: 2.5 times the old | 1.37 | **missed** |
| `--whole-pages`: 1.4 times | 1.26 | **missed** |
| `--zipf 0.5` and `--hot-homes`: twice | 1.3 and 1.06, in [an earlier sitting](leaders-path.md#uneven-loads) | **missed** then, and not timed again |
| a lone thread's median: at most 1.3 times the yardstick's | 1.01 | met |
| three replicas: at most 1.4 times one | 1.02 | met |
| a node's memory: 1.3 times its data plus 256 MiB, which is 922 | 689, and 895 in the faulty run | met, narrowly |
| C and C++: within 15% of Rust | C made 60,700 in 4 s, and Rust 54,700 in 12 s | likely for C, but not shown: the runs differ in length. C++ has only [one earlier run](two-sleeps.md#c-and-c). |
| a faulty run passes the gates | p99 30 ms, and slowest 0.29 s | met |

## What the figures hide
- **A lone thread's latency is bought by polling.** Its section burns 14 to 16 ms of CPU, which is over seven cores. The yardstick is as quick with 4.4 ms.
- **Twelve seconds may flatter a longer log,** since its checkpoints come later. The faulty run's first ten seconds made 59,000 a second, and the next ten, still before any fault, 37,000. We did not trace that.
- **The p99 gained less than the median:** from 45 to 38 ms, against 13.9 to 9.8. The yardstick's is 11.
