# The final figures of 0.2.0 on one machine

Every run behind [the page on performance of that time](figures-before-0.4.md#one-machine). There were three sittings, each on a fresh virtual machine of 32 EPYC cores with one ext4 disk.
"0.1" is `94057aa9`. "Final" is `7dfe6be2`, `a8119b74` and `21451b96` in the three sittings; the nodes' and the client's paths are the same in all three.
The builds took turns, round by round. Each run had a fresh cluster, and **each one with a figure was verified**. "Cut off" means that our time limit for the step ended it, so it has neither figure nor verdict.

## What we learned
- **The headline of 67,700 did not repeat.** The first sitting gave 37,600. We feared a regression, so the second timed that headline's own build, `e7fc133`, in turn: 41,900 against the final 42,900. So the machines differ, and no gain or loss since that build shows above their noise.
- **We suspect the disk, and did not trace it.** In the first sitting the main job, `--zipf` and `--whole-pages` all wrote 0.7 to 0.8 GB/s, at rates that differ fifteenfold. The yardstick, which overwrites small files, wrote 1.1 to 1.5 GB/s. That fits [a host that holds back a writer of new blocks](../decisions/timeline.md#the-tail-is-the-disk).
- **The final build writes more than 0.1:** 19 KB a section against 17, and 300 against 260 with whole pages. Where the disk is the limit, that takes back some or all of the gain in CPU.
- The third sitting was added after we had seen the first, and was to be the last whatever it showed. The headline is the median of all nine runs.

| ratio of medians | target | first sitting | third |
|---|---|---|---|
| the main job, to 0.1 | 2.5 | 1.32 | 1.48 |
| to the yardstick | 0.8 | 0.43 | 0.45 |
| to PostgreSQL (two runs; one) | 3 | 1.93 | 2.87 |
| on four cores, to 0.1, as are the rest | 2.5 | 1.30 | |
| `--zipf 0.5` | 2 | 1.03 | 1.53 |
| `--hot-homes` | 2 | 1.16 | 1.53 |
| `--whole-pages` | 1.4 | 1.00 | 0.91 |
| `queues --calls` | 2 | 1.55 | |
| with `--one` | | 1.17 | |
| `trees` | 2 | 2.17 | |
| `dispatch` | 2 | 1.68 | |
| 250 nodes | 5 | 1.34 | |
| a restore's speed | 3 | 2.05 | |
| a backup's speed | | 0.78 | |

## The first sitting
Runs are of `bench/box` unless they say otherwise. PostgreSQL ran by `bench/peers/run --systems postgres --rounds 1`, with a limit of 110 s.
The final sources of `bench/linked` did not build against 0.1, so each build ran its own. They differ only in two declarations that the new interface needs.

| build | run | round | a second | p50, ms | p99 | slowest | CPU, us | KB written | peak MiB: node/program |
|---|---|---|---|---|---|---|---|---|---|
| 0.1 | `--seconds 20` | 1 | 28,440 | 20.1 | 55.0 | 305 | 473 | 17.4 | 672/567 |
|  |  | 2 | 27,163 | 19.6 | 66.6 | 221 | 470 | 17.3 | 669/565 |
|  |  | 3 | 29,136 | 18.9 | 55.0 | 145 | 448 | 17.7 | 674/539 |
| final | `--seconds 20` | 1 | 37,559 | 15.7 | 44.8 | 208 | 310 | 19.3 | 692/213 |
|  |  | 2 | 37,480 | 13.9 | 45.6 | 222 | 327 | 19.2 | 686/217 |
|  |  | 3 | 40,681 | 13.1 | 49.4 | 225 | 340 | 19.2 | 681/218 |
| yardstick | `--wake tree --lanes 3 --seconds 12` | 1 | 104,787 | 5.78 | 10.9 |  | 137 | 14.2 |  |
|  |  | 2 | 87,655 | 6.79 | 14.1 |  | 158 | 14.2 |  |
|  |  | 3 | 78,239 | 7.59 | 16.7 |  | 171 | 14.2 |  |
| PostgreSQL | `--seconds 12` | 1 | cut off |  |  |  |  |  |  |
|  |  | 2 | 19,287 | 5.95 | 17.4 | 39 | 841 | 21.1 |  |
|  |  | 3 | 19,583 | 5.89 | 17.2 | 42 | 838 | 21.4 |  |
| 0.1 | under `taskset -c 0-3`: `--seconds 6` | 1 | 12,994 | 46.1 | 96.3 | 223 | 261 | 14.0 | 645/680 |
|  |  | 2 | 12,293 | 49.2 | 100.4 | 197 | 280 | 13.8 | 644/657 |
|  |  | 3 | 13,387 | 45.1 | 89.6 | 170 | 257 | 13.7 | 647/702 |
| final | under `taskset -c 0-3`: `--seconds 6` | 1 | 18,707 | 32.3 | 64.8 | 127 | 189 | 21.2 | 661/203 |
|  |  | 2 | 16,868 | 35.8 | 73.2 | 164 | 204 | 21.5 | 657/200 |
|  |  | 3 | 15,348 | 39.4 | 79.4 | 177 | 225 | 22.7 | 661/199 |
| 0.1 | `--zipf 0.5 --seconds 6` | 1 | 36,103 | 13.2 | 61.2 | 259 | 386 | 17.4 | 673/529 |
|  |  | 2 | 37,782 | 14.4 | 48.9 | 177 | 420 | 17.3 | 675/549 |
|  |  | 3 | 28,557 | 18.7 | 63.5 | 252 | 507 | 16.4 | 664/544 |
| final | `--zipf 0.5 --seconds 6` | 1 | 37,268 | 12 | 71.2 | 303 | 341 | 20.6 | 684/233 |
|  |  | 2 | 39,382 | 11.7 | 55.6 | 237 | 323 | 20.6 | 687/230 |
|  |  | 3 | 34,557 | 14.5 | 75.3 | 310 | 381 | 20.6 | 679/212 |
| 0.1 | `--hot-homes --seconds 6` | 1 | 33,230 | 16.1 | 58.9 | 161 | 422 | 18.3 | 754/541 |
|  |  | 2 | 33,648 | 16.2 | 55.3 | 156 | 417 | 18.1 | 764/536 |
|  |  | 3 | 27,876 | 19.5 | 67.1 | 200 | 483 | 17.6 | 741/500 |
| final | `--hot-homes --seconds 6` | 1 | 51,540 | 11.2 | 29.8 | 79 | 305 | 20.3 | 776/226 |
|  |  | 2 | 38,529 | 12 | 63.5 | 194 | 324 | 20.9 | 784/221 |
|  |  | 3 | 32,832 | 14.8 | 71.7 | 474 | 389 | 22.4 | 779/229 |
| 0.1 | `--workload queues --calls --parts 4 --warmup 3 --seconds 6` | 1 | 16,939 | 31.5 | 106.5 | 250 | 764 | 11.3 | 663/246 |
|  |  | 2 | 21,154 | 26.9 | 86.0 | 170 | 675 | 17.8 | 681/262 |
|  |  | 3 | 17,575 | 32.8 | 108.5 | 240 | 781 | 16.4 | 668/238 |
| final | `--workload queues --calls --parts 4 --warmup 3 --seconds 6` | 1 | 28,330 | 22.5 | 54.8 | 220 | 582 | 8.7 | 701/258 |
|  |  | 2 | 27,155 | 23.6 | 56.8 | 150 | 591 | 10.1 | 694/258 |
|  |  | 3 | 22,308 | 29.4 | 67.6 | 171 | 719 | 12.3 | 699/234 |
| 0.1 | `--workload queues --one --calls --parts 4 --warmup 3 --seconds 6` | 1 | 22,442 | 27.4 | 38.4 | 54 | 223 | 8.3 | 686/186 |
|  |  | 2 | 24,460 | 25.1 | 36.9 | 52 | 215 | 10.7 | 724/184 |
|  |  | 3 | 23,325 | 26.6 | 37.4 | 47 | 223 | 9.0 | 716/206 |
| final | `--workload queues --one --calls --parts 4 --warmup 3 --seconds 6` | 1 | 27,229 | 21.2 | 35.8 | 44 | 199 | 5.4 | 698/224 |
|  |  | 2 | 29,440 | 20 | 32.0 | 40 | 185 | 5.5 | 700/270 |
|  |  | 3 | 24,000 | 24.6 | 42.5 | 52 | 221 | 5.3 | 697/203 |
| 0.1 | `--workload trees --parts 2 --threads 256 --warmup 5 --seconds 6` | 1 | 9,772 | 24.8 | 55.3 | 114 | 1755 | 28.5 | 251/378 |
|  |  | 2 | 9,119 | 26.1 | 63.5 | 544 | 1789 | 31.5 | 255/387 |
|  |  | 3 | 6,666 | 36.4 | 82.9 | 129 | 2162 | 34.6 | 246/366 |
| final | `--workload trees --parts 2 --threads 256 --warmup 5 --seconds 6` | 1 | 20,604 | 11.9 | 24.1 | 44 | 1067 | 22.2 | 269/386 |
|  |  | 2 | 19,797 | 12.3 | 25.6 | 53 | 1097 | 22.4 | 290/386 |
|  |  | 3 | 18,578 | 13.1 | 28.9 | 54 | 1153 | 22.9 | 271/379 |
| 0.1 | `--workload dispatch --seconds 6` | 1 | 35,996 | 15.2 | 50.2 | 166 | 486 | 5.3 | 215/336 |
|  |  | 2 | 31,342 | 13.9 | 73.2 | 191 | 526 | 7.7 | 205/332 |
|  |  | 3 | 28,190 | 17.2 | 78.8 | 219 | 590 | 7.8 | 204/329 |
| final | `--workload dispatch --seconds 6` | 1 | 52,814 | 10.9 | 28.8 | 96 | 407 | 5.5 | 246/364 |
|  |  | 2 | 52,553 | 11 | 28.7 | 95 | 409 | 5.3 | 249/364 |
|  |  | 3 | 47,481 | 12.2 | 32.5 | 105 | 447 | 5.3 | 245/361 |
| 0.1 | `--whole-pages --seconds 6` | 1 | 2,547 | 268 | 544.8 | 716 | 2091 | 262.4 | 643/1182 |
|  |  | 2 | 2,550 | 253 | 497.7 | 685 | 1901 | 261.4 | 644/1222 |
|  |  | 3 | 2,736 | 179 | 524.3 | 804 | 2375 | 268.9 | 627/1214 |
| final | `--whole-pages --seconds 6` | 1 | 2,439 | 272 | 528.4 | 637 | 2420 | 302.1 | 710/963 |
|  |  | 2 | 2,550 | 244 | 487.4 | 624 | 2377 | 307.9 | 709/940 |
|  |  | 3 | 2,543 | 236 | 514.0 | 649 | 2638 | 307.4 | 704/959 |
| 0.1 | `bench/many`, 250 nodes: `--data 512MiB --idle-seconds 2 --seconds 6` | 1 | 3,349 | 177 | 397.3 | 820 | 7122 | 70.1 |  |
|  |  | 2 | 3,529 | 168 | 366.6 | 720 | 7320 | 71.7 |  |
|  |  | 3 | 2,879 | 205 | 464.9 | 830 | 8558 | 85.5 |  |
| final | `bench/many`, 250 nodes: `--data 512MiB --idle-seconds 2 --seconds 6` | 1 | 4,474 | 129 | 311.3 | 654 | 5117 | 67.9 |  |
|  |  | 2 | 4,642 | 124 | 299.0 | 654 | 4831 | 65.4 |  |
|  |  | 3 | 4,336 | 133 | 325.6 | 625 | 5210 | 72.1 |  |

The 250 nodes were healthy after 2.4 to 2.7 s in both builds, and held no election. They idled on 1.44, 1.39 and 1.60 cores, and those of 0.1 on 9.79, 9.21 and 10.66.

| `bench/backup/run --mib 1024` | backup, s | CPU, s | MiB | restore, s | CPU, s | MiB |
|---|---|---|---|---|---|---|
| 0.1 | 1.4 | 1.7 | 576 | 8.4 | 7.8 | 609 |
| final | 1.6 | 2.1 | 203 | 4.1 | 4.7 | 352 |
| 0.1 | 1.2 | 1.3 | 426 | 7.3 | 6.7 | 602 |
| final | 1.8 | 2.1 | 203 | 4.1 | 4.5 | 345 |
| 0.1 | 1.6 | 1.7 | 555 | 9.0 | 8.3 | 599 |
| final | 2.0 | 2.2 | 205 | 4.7 | 4.8 | 347 |

## The second sitting
In round 3 the host took cores away: they waited for 1,089 s in all, against 5 s in the other rounds. C and C++ then overran their limit of 35 s.
So did `bench/many --data 512MiB --seconds 12 --nodes 1000 --kill --think-ms 4000` its 100 s. Its nodes were healthy after 23.5 s and idled on 9.7 cores, and its job had begun. It was not run again.

| build | run | round | a second | p50, ms | p99 | slowest | CPU, us | KB written | peak MiB: node/program |
|---|---|---|---|---|---|---|---|---|---|
| `e7fc133` | `--seconds 20` | 1 | 38,689 | 14.9 | 45.1 | 183 | 308 | 19.4 | 692/213 |
|  |  | 2 | 48,544 | 10.2 | 38.9 | 160 | 280 | 18.9 | 694/230 |
|  |  | 3 | 41,855 | 12.4 | 46.1 | 162 | 309 | 19.1 | 688/209 |
| final | `--seconds 20` | 1 | 51,167 | 9.21 | 44.0 | 215 | 261 | 19.0 | 695/240 |
|  |  | 2 | 42,892 | 13.2 | 42.0 | 163 | 289 | 18.9 | 695/215 |
|  |  | 3 | 35,471 | 15.2 | 52.2 | 154 | 330 | 19.2 | 694/227 |
| final | `--seconds 5` | 1 | 44,836 | 10 | 46.6 | 122 | 278 | 20.2 | 686/206 |
|  |  | 2 | 45,741 | 9.79 | 44.5 | 127 | 276 | 20.0 | 693/204 |
|  |  | 3 | 29,261 | 15.8 | 64.8 | 165 | 372 | 19.3 | 677/216 |
| final | `--language c --seconds 5` | 1 | 51,158 | 9.28 | 58.9 | 181 | 263 | 20.3 | 688/67 |
|  |  | 2 | 61,846 | 9.43 | 23.9 | 85 | 256 | 19.0 | 685/67 |
|  |  | 3 | cut off |  |  |  |  |  |  |
| final | `--language c++ --seconds 5` | 1 | 61,132 | 9.16 | 24.2 | 69 | 252 | 18.9 | 695/69 |
|  |  | 2 | 46,735 | 9.2 | 62.7 | 458 | 264 | 19.6 | 692/68 |
|  |  | 3 | cut off |  |  |  |  |  |  |
| final | `--threads 1 --data 64MiB --warmup 1 --seconds 3` | 1 | 548 | 1.77 | 2.9 | 4 | 13201 | 114.7 | 91/49 |
|  |  | 2 | 580 | 1.66 | 2.8 | 3 | 12494 | 113.0 | 93/48 |
|  |  | 3 | 430 | 2.25 | 3.8 | 7 | 16054 | 93.4 | 93/48 |
| final | `--threads 1 --data 64MiB --warmup 1 --replicas 1 --seconds 3` | 1 | 527 | 1.83 | 3.4 | 5 | 6323 | 63.5 | 51/50 |
|  |  | 2 | 568 | 1.7 | 3.3 | 6 | 7500 | 82.8 | 51/48 |
|  |  | 3 | 171 | 5.12 | 14.8 | 17 | 10039 | 140.5 | 51/50 |
| yardstick | `--wake tree --lanes 1 --threads 1 --seconds 3` | 1 | 587 | 1.69 | 2.5 |  | 4056 | 177.9 |  |
|  |  | 2 | 575 | 1.72 | 2.4 |  | 4007 | 181.9 |  |
|  |  | 3 | 461 | 2.15 | 3.1 |  | 4894 | 181.3 |  |
| final | `--faults faulty --seconds 300` | 1 | 37,561 | 14.1 | 48.4 | 784 | 348 | 18.5 | 883/119 |

The lone thread's commit call took 1.59, 1.51 and 2.02 ms with three replicas, and 1.50, 1.42 and 3.92 with one.

The faulty run came last. It acknowledged 11,315,550 sections. No home stood still for over 512 ms, the worst second had 5,432 sections, and each home ended with the leader that it began with. Elections and the files' sizes were not recorded.
Its slowest section was in the first second, before any fault. The struck program's own slowest took 854 ms.

| at | fault | slowest section, ms |
|---|---|---|
| 20 s | a node and a program are killed | 380 |
| 80 s | a node is cut off | 269 |
| 140 s | a node and a program are paused | 554 |
| 200 s | a node is killed | at most 250 |
| 260 s | a node is cut off | 300 |

### Porting
Two runs of `bench/porting`, after rounds 1 and 2.

| ns for each access | `*p` | `p->` | plain |
|---|---|---|---|
| write once | 121; 127 | 182; 214 | 141; 146 |
| increase once | 162; 158 | 199; 244 | 187; 244 |
| read once, writing | 37; 35 | 54; 53 | 45; 39 |
| read ten times, writing | 21; 22 | 10; 10 | 28; 28 |
| read once, read-only | 10.0; 6.5 | 11.8; 7.9 | 10.8; 7.0 |
| read ten times, read-only | 3.0; 2.8 | 2.7; 2.8 | 3.2; 3.1 |

| junctions settled | distances | local, ms | `Ptr`, times that | plain | `Ptr`, recent | plain, recent |
|---|---|---|---|---|---|---|
| 264,346 | kept | 49.42; 47.88 | 1.50; 1.47 | 2.52; 2.49 | 1.49; 1.44 | 2.40; 2.45 |
| 264,346 | fresh | 51.65; 47.78 | 1.51; 1.47 | 2.27; 2.35 | 1.49; 1.44 | 2.26; 2.33 |
| 26,434 | kept | 3.36; 3.55 | 2.38; 2.58 | 4.01; 4.23 | 2.20; 2.07 | 3.53; 3.67 |
| 26,434 | fresh | 4.15; 3.89 | 2.06; 2.53 | 3.55; 3.66 | 1.78; 1.95 | 3.09; 2.95 |
| 2,643 | kept | 0.21; 0.20 | 5.34; 6.42 | 7.03; 7.80 | 3.02; 3.14 | 4.06; 4.76 |
| 2,643 | fresh | 0.30; 0.31 | 4.66; 4.51 | 8.93; 7.89 | 2.35; 2.42 | 5.71; 5.71 |

| data | load, s | times the local time | free, s |
|---|---|---|---|
| roads linked by plain pointers | 0.76; 0.54 | 20.2; 14.5 | 1.37; 1.40 |
| roads linked by `Ptr` | 0.40; 0.37 | 10.6; 9.8 | 5.45; 3.96 |
| roads in vectors | 0.58; 0.63 | 12.5; 12.8 | 0.44; 0.51 |
| two million in an `unordered_map` | 3.60; 3.69 | 3.7; 3.9 | 4.72; 4.58 |
| in a `Map` of that size | 1.65; 1.80 | 1.7; 1.9 | 0.31; 0.23 |
| in a `Map` of no size | 3.28; 3.25 | 3.4; 3.4 | 0.71; 0.68 |

A section that reads one word took 198 and 155 us as a read-only one, 1.67 and 1.88 from a snapshot, and 1.78 and 1.93 as a recent one.

| MiB into NumPy | first read, GB/s | second | third |
|---|---|---|---|
| 16 | 0.82; 0.89; 0.92; 0.72; 1.00; 1.50 | 0.77; 1.22; 0.92; 0.72; 0.99; 1.39 | 3.60; 4.22; 3.42; 2.64; 4.13; 2.69 |
| 256 | 1.38; 1.25; 1.37; 1.39; 1.52; 1.58 | 0.69; 0.85; 0.99; 0.92; 1.53; 1.56 | 2.94; 3.45; 3.24; 3.41; 3.67; 3.67 |
| 1024 | 0.27; 1.43; 1.41; 1.84; 1.76; 1.85 | 0.93; 1.12; 1.15; 1.15; 1.94; 1.39 | 2.87; 2.37; 2.45; 2.85; 2.75; 2.63 |

## The third sitting
The variants were shorter than in the first, which flatters them. PostgreSQL's limit was 125 s, and no time was left for its third run. In both sittings its first run was the one that overran; we do not know why.

| build | run | round | a second | p50, ms | p99 | slowest | CPU, us | KB written | peak MiB: node/program |
|---|---|---|---|---|---|---|---|---|---|
| 0.1 | `--seconds 20` | 1 | 29,475 | 19.6 | 54.0 | 146 | 411 | 17.7 | 672/554 |
|  |  | 2 | 39,959 | 13.2 | 43.8 | 144 | 374 | 17.1 | 681/522 |
|  |  | 3 | 33,331 | 15.8 | 55.6 | 202 | 392 | 17.2 | 676/586 |
| final | `--seconds 20` | 1 | 51,853 | 9.28 | 39.7 | 137 | 264 | 19.0 | 692/217 |
|  |  | 2 | 49,453 | 9.54 | 40.7 | 154 | 268 | 18.8 | 697/228 |
|  |  | 3 | 40,607 | 14.5 | 39.4 | 117 | 295 | 19.2 | 694/228 |
| yardstick | `--wake tree --lanes 3 --seconds 12` | 1 | 112,259 | 5.37 | 10.2 |  | 130 | 14.2 |  |
|  |  | 2 | 110,741 | 5.41 | 11.1 |  | 129 | 14.2 |  |
|  |  | 3 | 98,723 | 5.97 | 14.0 |  | 141 | 14.2 |  |
| 0.1 | `--zipf 0.5 --warmup 1 --seconds 4` | 1 | 35,672 | 13.4 | 57.6 | 314 | 419 | 15.5 | 669/526 |
|  |  | 2 | 39,584 | 12.7 | 48.4 | 162 | 395 | 16.5 | 672/534 |
|  |  | 3 | 37,734 | 12.7 | 55.8 | 215 | 392 | 16.0 | 673/521 |
| final | `--zipf 0.5 --warmup 1 --seconds 4` | 1 | 61,549 | 9.28 | 24.1 | 78 | 264 | 20.4 | 684/227 |
|  |  | 2 | 57,654 | 9.21 | 34.3 | 121 | 264 | 20.3 | 690/224 |
|  |  | 3 | 49,454 | 10.2 | 54.8 | 283 | 292 | 21.3 | 684/221 |
| 0.1 | `--hot-homes --warmup 1 --seconds 4` | 1 | 39,525 | 14.3 | 44.8 | 121 | 382 | 16.4 | 706/539 |
|  |  | 2 | 27,960 | 19.8 | 59.6 | 172 | 441 | 16.6 | 701/540 |
|  |  | 3 | 37,585 | 14.7 | 44.3 | 106 | 382 | 16.3 | 702/503 |
| final | `--hot-homes --warmup 1 --seconds 4` | 1 | 57,618 | 9.54 | 43.3 | 156 | 261 | 20.3 | 726/216 |
|  |  | 2 | 58,861 | 9.34 | 38.9 | 233 | 254 | 20.2 | 722/213 |
|  |  | 3 | 54,906 | 10.6 | 26.0 | 79 | 280 | 20.0 | 722/220 |
| 0.1 | `--whole-pages --warmup 1 --seconds 4` | 1 | 4,263 | 91.6 | 395.3 | 524 | 1773 | 265.8 | 638/1195 |
|  |  | 2 | 4,133 | 100 | 430.1 | 641 | 1790 | 261.6 | 643/1233 |
|  |  | 3 | 7,614 | 79.4 | 174.1 | 346 | 1659 | 259.8 | 651/1279 |
| final | `--whole-pages --warmup 1 --seconds 4` | 1 | 4,085 | 110 | 423.9 | 577 | 1825 | 299.1 | 730/937 |
|  |  | 2 | 3,900 | 115 | 458.8 | 651 | 1803 | 302.5 | 724/996 |
|  |  | 3 | 3,483 | 116 | 487.4 | 655 | 1949 | 304.7 | 713/910 |
| PostgreSQL | `--seconds 12` | 1 | cut off |  |  |  |  |  |  |
|  |  | 2 | 17,251 | 7.33 | 16.5 | 52 | 837 | 21.3 |  |
