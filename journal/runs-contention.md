# Contention and overload

All runs are on [BOX](../docs/reference/workloads.md), with 625 threads unless they say otherwise, and all were verified. The machines were shared
virtual ones and the runs short, 2 to 10 s: the same case can differ by 30%, so compare only within a group.
[The journal](contention.md) says what was tried and why.

    make build
    bench/box --seconds 8 [--threads 4096 | --threads 16000 | --zipf 0.5]
    bench/box --seconds 8 --threads 4096 --shed-ms 500 --rate 147804
    bench/box --seconds 6 --threads 4096 --shed-ms 500 --rate 36951 --warmup-rate 147804 --warmup 6
    bench/cases --seconds 4 --warmup 1 counter "counter --add" slow dispatch
    bench/cases "rewrite --data 16MiB" "heap --threads 64 --block-bytes 100000"

## Against the targets
From 3aacf52 on a quiet machine. Shares are of plain `rewrite` at the start of the same round; each `rewrite` had a fresh cluster.

| | target | measured |
|---|---|---|
| 4,096 threads | 70% | 92%, 95%, 101% |
| 16,000 threads | 70% | 100%, 92%, 106% |
| `--zipf 0.5` | 50% | 97%, 99%, 106% |
| offered twice the flat-out rate | 80% | 90%, 96%, 112%, and 68% in the worst second; the program took 1,094 MiB at most, and a node 672 |
| back to half the rate after 6 s of that | seconds | the backlog was gone in 1 s and in 2 s |
| one counter, by read and write | under 2 tries, all progress | 1.00 tries; every thread made 9 to 11 |
| one counter, by add | the `rewrite` rate | 267,000 and 275,000 a second, about 4 times that |
| a slow section over 100 hot pages | commits | in 4 tries at most, beside 47,000 quick ones a second |
| `dispatch` | 20,000 a second | 59,500 and 46,700 |

After [the later batching](batching.md), each was run once more, at `8ac362a`: 6 s on 16 cores of the Xeon, on one cluster, all verified. Plain `rewrite` gave 78,311 before and 69,290 after, and shares are of the higher.

| | sections/s | p99 ms | slowest ms | |
|---|---|---|---|---|
| 4,096 threads | 86,176 | 87 | 151 | 110% |
| 16,000 threads | 65,205 | 369 | 469 | 83% |
| `--zipf 0.5` | 61,341 | 26 | 75 | 78% |
| 150,000 offered | 64,071 | 606 | 676 | 82%, but 74% of what as many threads did in a closed loop |
| one counter; by add | 1,793; 311,347 | 371; 3 | 372; 11 | 1.00 tries; every thread made 24 or 25 |
| beside a slow section | 61,678 | 126 | 248 | it took 3 tries at most |
| `dispatch` | 37,580 | 49 | 148 | |

A node took 779 MiB at most.

## What falls short
- **With 16,000 threads, earlier commits had sections of 2.3 s,** over the 2 s gate. We never proved why. A lane's limit now
  [heeds how long its sections wait](overload.md#limits-drift-apart). In the last three runs the slowest took 0.43 to 0.56 s, but
  [one run before them](program-cpu.md#before-and-after) had a p99 of 1.7 s.
- **A thread costs about 200 KiB in `holdfast bench rewrite`,** stack and allocator included, and at b048a35 cost 60 KiB in `dispatch`. The two programs
  use different allocators; we did not separate their share from the sections'.
- **One line serves 1,000 to 2,000 read-and-write sections a second,** and less between machines. They wait their turn, so 4,096
  threads on one counter wait 5 s each. Use adds, or shard.
- **Quick sections wait for a slow one that has lost.** It holds its lines until it commits: up to 1.3 s for a body of 1 s.
- **A lane has one limit on tries in flight.** If many of its tries lose, sections that conflict with nothing are held back too.
- **Overload is shed by the caller.** The library queues one section for each thread, until the timeout. The benchmark drops
  arrivals that find no thread within `--shed-ms`, and the recovery time is that of this backlog.

## Every run
A limit is `HOLDFAST_TRIES_IN_FLIGHT`, and words in italics are designs that were on trial.

**3aacf52, quiet.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite` | 73,903 | 7.3 | 24 | 71 | 1.04 | 264 |
| `rewrite --threads 4096` | 67,940 | 55.3 | 123 | 198 | 1.11 | 1,085 |
| `rewrite --threads 16000` | 73,578 | 210.9 | 369 | 450 | 1.11 | 3,243 |
| `rewrite --zipf 0.5` | 72,019 | 7.0 | 33 | 207 | 1.08 | 240 |
| `rewrite --threads 4096 --rate 147804` | 66,830 | 557.1 | 635 | 730 | 1.11 | 1,083 |
| `rewrite --threads 4096 --rate 36951` after a surge; each second's slowest was 643, 69, 139, 14, 46, 30 ms | 44,174 | 8.0 | 578 | 643 | 1.05 | 1,063 |
| `counter` 9 or 10 a thread | 1,113 | 548.9 | 692 | 694 | 1.00 | 76 |
| `counter --add` | 267,418 | 2.3 | 4 | 8 | 1.00 | 62 |
| `slow` 7 slow ones, 282 ms at most | 47,382 | 5.8 | 172 | 335 | 1.06 | 79 |
| `dispatch` | 59,481 | 8.1 | 47 | 130 | 1.04 | 126 |
| `counter` 9 to 11 a thread | 1,125 | 548.9 | 688 | 689 | 1.00 | 77 |
| `counter --add` | 275,131 | 2.2 | 4 | 6 | 1.00 | 62 |
| `slow` 7 slow ones, 269 ms at most | 47,138 | 6.0 | 175 | 276 | 1.06 | 79 |
| `dispatch` | 46,678 | 10.1 | 45 | 142 | 1.04 | 118 |
| `rewrite` | 68,876 | 8.1 | 24 | 75 | 1.04 | 260 |
| `rewrite --threads 4096` | 65,427 | 59.4 | 125 | 219 | 1.11 | 1,097 |
| `rewrite --threads 16000` | 63,529 | 247.8 | 436 | 558 | 1.12 | 3,211 |
| `rewrite --zipf 0.5` | 68,256 | 7.6 | 26 | 86 | 1.09 | 242 |
| `rewrite --threads 4096 --rate 137752` | 66,340 | 557.1 | 631 | 728 | 1.11 | 1,091 |
| `rewrite --threads 4096 --rate 34438` after a surge; 690, 272, 24, 18, 31, 107 ms | 39,900 | 6.2 | 606 | 690 | 1.04 | 1,046 |
| `rewrite` | 67,664 | 8.1 | 24 | 88 | 1.04 | 254 |
| `rewrite --threads 4096` | 68,650 | 55.3 | 129 | 218 | 1.11 | 1,076 |
| `rewrite --threads 16000` | 71,510 | 215.0 | 338 | 430 | 1.11 | 3,236 |
| `rewrite --zipf 0.5` | 71,461 | 7.4 | 26 | 84 | 1.09 | 241 |
| `rewrite --threads 4096 --rate 135328` | 76,041 | 553.0 | 610 | 693 | 1.11 | 1,094 |

**69ce9b1, the final design; other work ran on the machine at times.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite` | 82,165 | 6.7 | 19 | 55 | 1.04 | 189 |
| `rewrite --threads 4096` | 77,351 | 51.2 | 84 | 161 | 1.11 | 810 |
| `rewrite --zipf 0.5` | 70,131 | 7.4 | 29 | 97 | 1.09 | 160 |
| `rewrite --zipf 1` | 32,916 | 18.7 | 26 | 37 | 1.20 | 152 |
| `dispatch` | 56,338 | 10.5 | 26 | 93 | 1.04 | 155 |
| `counter` 13 or 14 a thread | 1,932 | 323.6 | 344 | 345 | 1.00 | 79 |
| `counter --add` | 222,013 | 2.8 | 4 | 18 | 1.00 | 62 |
| `slow` 6 slow ones, 2 tries at most | 74,388 | 3.9 | 135 | 245 | 1.05 | 90 |
| `rewrite --data 16MiB` on a busy machine | 10,220 | 46.1 | 176 | 225 | 1.64 | 151 |
| `rewrite --zipf 1` likewise | 9,356 | 61.2 | 146 | 189 | 1.21 | 179 |
| `rewrite --threads 16000` likewise | 23,042 | 622.6 | 991 | 1,109 | 1.11 | 2,279 |
| `rewrite --threads 16000` likewise | 26,965 | 536.6 | 860 | 1,059 | 1.12 | 2,341 |
| `rewrite --threads 16000` likewise | 40,245 | 366.6 | 836 | 1,008 | 1.12 | 2,489 |

**Very hot data, three times in turn: 9be20c0 as the first design and as the chosen one, then 69ce9b1.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite --data 16MiB` *chosen* | 12,974 | 42.5 | 122 | 144 | 1.69 | 155 |
| `rewrite --data 16MiB` *first design* | 5,952 | 113.2 | 215 | 333 | 2.24 | 146 |
| `rewrite --data 16MiB` | 18,612 | 32.6 | 55 | 68 | 1.55 | 151 |
| `rewrite --data 16MiB --threads 4096` | 17,978 | 226.3 | 700 | 783 | 1.64 | 713 |
| `rewrite --data 16MiB` *chosen* | 18,097 | 25.6 | 326 | 424 | 1.57 | 154 |
| `rewrite --data 16MiB` *first design* | 6,786 | 99.8 | 205 | 277 | 2.23 | 147 |
| `rewrite --data 16MiB` | 25,578 | 23.3 | 39 | 50 | 1.53 | 152 |
| `rewrite --data 16MiB --threads 4096` | 27,148 | 150.5 | 406 | 500 | 1.53 | 728 |
| `rewrite --data 16MiB` *chosen* | 25,796 | 22.1 | 45 | 60 | 1.57 | 156 |
| `rewrite --data 16MiB` *first design* | 7,472 | 92.7 | 185 | 254 | 2.20 | 147 |
| `rewrite --data 16MiB` | 26,369 | 22.3 | 38 | 45 | 1.58 | 153 |
| `rewrite --data 16MiB --threads 4096` | 27,460 | 148.5 | 178 | 244 | 1.55 | 730 |

**b048a35, quiet. It kept half the limit for first tries, which the last three rows showed to be a mistake.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite` | 44,960 | 11.4 | 47 | 235 | 1.04 | 195 |
| `rewrite --threads 4096` | 38,323 | 103.4 | 209 | 368 | 1.11 | 828 |
| `rewrite --threads 16000` | 35,519 | 419.8 | 713 | 839 | 1.11 | 2,644 |
| `rewrite --zipf 0.5` | 40,113 | 12.4 | 49 | 170 | 1.10 | 161 |
| `rewrite` | 57,761 | 9.8 | 26 | 65 | 1.04 | 196 |
| `rewrite --threads 4096` | 52,097 | 74.2 | 161 | 282 | 1.11 | 859 |
| `rewrite --threads 16000` | 44,183 | 354.3 | 782 | 893 | 1.11 | 2,723 |
| `rewrite --zipf 0.5` | 39,704 | 12.9 | 47 | 116 | 1.10 | 160 |
| `rewrite` | 47,794 | 11.0 | 34 | 94 | 1.04 | 190 |
| `rewrite --threads 4096` | 49,138 | 76.8 | 175 | 303 | 1.11 | 854 |
| `rewrite --threads 16000` | 39,584 | 374.8 | 2,146 | 2,381 | 1.11 | 2,721 |
| `rewrite --zipf 0.5` | 38,356 | 13.4 | 49 | 169 | 1.10 | 161 |
| `rewrite` | 45,114 | 11.6 | 37 | 96 | 1.04 | 189 |
| `rewrite --threads 4096 --rate 89920` | 54,835 | 569.3 | 676 | 806 | 1.11 | 906 |
| `rewrite --threads 4096 --rate 22480` after a surge; each second's slowest was 770, 705, 19, 118, 201, 50 ms | 26,725 | 9.7 | 651 | 770 | 1.05 | 881 |
| `rewrite` | 46,085 | 10.9 | 38 | 104 | 1.04 | 163 |
| `counter` | 1,081 | 585.7 | 610 | 610 | 1.00 | 83 |
| `counter --add` | 265,263 | 2.3 | 4 | 8 | 1.00 | 63 |
| `slow` 6 slow ones, 285 ms at most | 44,873 | 5.1 | 161 | 282 | 1.04 | 91 |
| `slow --dawdle-ms 10` 4 slow ones, 1,302 ms at most | 25,335 | 4.5 | 1,044 | 1,304 | 1.05 | 90 |
| `heap --block-bytes 1048576 --threads 1` | 314 | 3.2 | 4 | 6 | 1.00 | 18 |
| `heap --block-bytes 1048576 --threads 64` | 1,898 | 32.4 | 105 | 237 | 1.28 | 54 |
| `heap --block-bytes 100000 --threads 64` | 2,944 | 17.2 | 98 | 264 | 1.13 | 77 |
| `heap --block-bytes 100000` | 5,271 | 108.0 | 471 | 1,450 | 1.24 | 549 |
| `dispatch` | 51,457 | 10.6 | 48 | 129 | 1.04 | 133 |
| `dispatch --threads 16000` | 37,590 | 438.3 | 2,056 | 2,271 | 1.12 | 1,053 |
| `dispatch` | 45,404 | 11.8 | 43 | 144 | 1.05 | 153 |
| `rewrite --data 16MiB` | 7,110 | 91.6 | 128 | 146 | 4.01 | 153 |
| `rewrite --data 16MiB --threads 4096` | 4,638 | 864.3 | 1,204 | 1,286 | 4.02 | 701 |
| `rewrite --zipf 1` | 10,818 | 66.6 | 108 | 125 | 3.48 | 171 |

**9be20c0, quiet but for the last four rows. The limit adapts, and in a crowd a section claims after three losses.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite --data 16MiB` | 15,232 | 36.6 | 121 | 279 | 1.31 | 154 |
| `rewrite --data 16MiB` *claims at once* | 11,802 | 43.8 | 124 | 207 | 1.31 | 147 |
| `rewrite --data 16MiB` *claims at once*, limit 256 | 6,526 | 106.5 | 199 | 327 | 2.23 | 145 |
| `rewrite --data 16MiB` *back-off* | 20,886 | 28.2 | 54 | 2,316 | 1.41 | 153 |
| `rewrite --data 16MiB` *back-off*, limit 256 | 23,672 | 4.6 | 860 | 3,131 | 2.15 | 152 |
| `rewrite --data 16MiB` *no turns for wide reads* | 18,070 | 34.3 | 47 | 59 | 1.53 | 149 |
| `rewrite --data 16MiB` limit 256 | 7,076 | 67.6 | 317 | 566 | 2.18 | 145 |
| `rewrite --data 16MiB` | 15,976 | 36.1 | 101 | 302 | 1.29 | 149 |
| `rewrite --data 16MiB` *claims at once* | 10,622 | 53.0 | 133 | 214 | 1.30 | 147 |
| `rewrite` | 48,128 | 9.9 | 37 | 93 | 1.04 | 187 |
| `rewrite` *back-off* | 52,224 | 9.9 | 33 | 83 | 1.05 | 161 |
| `rewrite` *whole pages* | 32,956 | 9.9 | 114 | 247 | 1.05 | 842 |
| `rewrite --zipf 0.5` | 58,228 | 9.3 | 30 | 144 | 1.07 | 159 |
| `rewrite --zipf 0.5` *back-off* | 56,718 | 9.9 | 28 | 133 | 1.09 | 159 |
| `rewrite` | 48,767 | 10.0 | 37 | 87 | 1.04 | 160 |
| `rewrite --zipf 1` | 16,653 | 34.6 | 100 | 298 | 1.13 | 174 |
| `rewrite --zipf 1` *claims at once*, limit 256 | 12,160 | 43.5 | 183 | 267 | 1.54 | 148 |
| `rewrite --zipf 1` *back-off* | 20,436 | 29.3 | 45 | 3,006 | 1.19 | 151 |
| `rewrite --zipf 1` *claims at once* | 18,259 | 31.9 | 80 | 166 | 1.12 | 150 |
| `rewrite --zipf 1` *no turns for wide reads* | 21,486 | 28.8 | 41 | 53 | 1.20 | 149 |
| `rewrite` | 60,450 | 9.3 | 25 | 67 | 1.04 | 171 |
| `rewrite --threads 4096` | 58,808 | 64.5 | 140 | 243 | 1.11 | 843 |
| `rewrite --threads 4096` limit 256 | 42,650 | 95.7 | 140 | 232 | 1.09 | 782 |
| `rewrite --threads 16000` | 47,732 | 309.2 | 639 | 853 | 1.11 | 2,660 |
| `counter --threads 8` | 1,184 | 6.7 | 10 | 13 | 1.00 | 16 |
| `counter --threads 8` no direct reports | 1,246 | 6.4 | 9 | 11 | 1.00 | 16 |
| `counter --threads 8` *the coordinator decides* | 1,118 | 7.0 | 12 | 14 | 1.00 | 16 |
| `counter --threads 8` *the coordinator decides*, no direct reports | 1,091 | 7.2 | 10 | 11 | 1.00 | 17 |
| `counter --threads 8` files in memory | 2,128 | 3.7 | 6 | 8 | 1.00 | 16 |
| `dispatch` | 62,706 | 9.3 | 25 | 142 | 1.04 | 117 |
| `dispatch` *ranges only* | 48,250 | 10.4 | 48 | 135 | 1.04 | 131 |
| `dispatch` *back-off* | 39,652 | 11.5 | 50 | 107 | 1.04 | 142 |
| `route --threads 1` | 33 | 26.4 | 91 | 91 | 1.00 | 46 |
| `route --threads 16` | 506 | 30.5 | 98 | 197 | 1.00 | 391 |
| `route --threads 16` *ranges only* | 162 | 97.3 | 220 | 291 | 1.00 | 400 |
| `route --threads 16` | 514 | 29.6 | 87 | 118 | 1.00 | 397 |
| `route --threads 16` *ranges only* | 150 | 100.4 | 406 | 525 | 1.00 | 397 |

**683c74d (seven rows) and ef09694, on a very busy machine. The limit adapts, and a retry claims at once.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite --data 16MiB` | 13,561 | 37.6 | 101 | 160 | 1.25 | 154 |
| `rewrite --data 16MiB` limit 256 | 6,203 | 107.0 | 223 | 349 | 2.21 | 148 |
| `rewrite --data 16MiB` limit 16 | 9,813 | 59.9 | 173 | 257 | 1.26 | 146 |
| `rewrite --data 16MiB` *back-off* | 22,337 | 22.4 | 94 | 2,378 | 1.42 | 155 |
| `rewrite --data 16MiB` *back-off*, limit 256 | 34,945 | 2.8 | 444 | 4,840 | 1.97 | 158 |
| `heap --block-bytes 1048576 --threads 64` | 1,215 | 32.3 | 234 | 324 | 1.39 | 65 |
| `heap --block-bytes 1048576 --threads 1` | 365 | 2.5 | 9 | 17 | 1.00 | 18 |
| `rewrite --data 16MiB` | 12,696 | 48.6 | 109 | 163 | 1.27 | 153 |
| `rewrite --data 16MiB` *no turns* | 18,529 | 33.0 | 53 | 71 | 1.53 | 150 |
| `rewrite --data 16MiB` *claims after 3* | 24,100 | 22.7 | 67 | 204 | 1.28 | 151 |
| `rewrite --data 16MiB` *after 3, no turns* | 27,276 | 22.0 | 36 | 52 | 1.58 | 152 |
| `rewrite --data 16MiB` *after 3, no turns, pauses* | 26,195 | 19.8 | 54 | 87 | 1.43 | 153 |
| `rewrite --data 16MiB` *after 6, no turns* | 28,530 | 19.7 | 51 | 78 | 1.45 | 153 |
| `rewrite --data 16MiB` *after 6, no turns, pauses* | 29,390 | 18.3 | 60 | 113 | 1.40 | 154 |
| `rewrite --data 16MiB` the same, limit 64 | 10,154 | 70.1 | 111 | 141 | 5.90 | 148 |
| `rewrite --data 16MiB` the same, limit 256 | 7,348 | 88.6 | 145 | 165 | 6.79 | 148 |
| `rewrite --data 16MiB` *back-off* | 20,458 | 27.0 | 80 | 3,105 | 1.41 | 153 |
| `rewrite --data 16MiB` | 6,294 | 79.4 | 401 | 431 | 1.45 | 144 |

**70d2784, quiet. The first design: a limit of 256, and a retry claims at once.**

| case | sections/s | p50 ms | p99 ms | slowest ms | tries | program's MiB |
|---|---|---|---|---|---|---|
| `rewrite` | 34,286 | 16.5 | 42 | 92 | 1.04 | 192 |
| `rewrite --threads 4096` | 33,786 | 117.8 | 176 | 348 | 1.07 | 774 |
| `rewrite --threads 16000` | 30,874 | 512.0 | 1,958 | 2,172 | 1.11 | 2,474 |
| `rewrite --zipf 0.5` | 36,670 | 15.0 | 48 | 154 | 1.07 | 157 |
| `rewrite` *back-off* | 26,878 | 20.7 | 97 | 280 | 1.05 | 157 |
| `rewrite --zipf 0.5` *back-off* | 26,553 | 21.1 | 64 | 264 | 1.10 | 157 |
| `rewrite` *whole pages* | 21,713 | 16.1 | 166 | 589 | 1.05 | 785 |
| `rewrite --threads 4096` limit 64 | 27,357 | 124.4 | 279 | 319 | 1.02 | 743 |
| `rewrite --threads 4096` limit 128 | 33,139 | 112.1 | 225 | 279 | 1.04 | 742 |
| `rewrite --threads 4096` limit 512 | 32,646 | 116.2 | 279 | 630 | 1.13 | 835 |
| `rewrite --threads 4096` limit 1,024 | 33,431 | 86.0 | 422 | 827 | 1.25 | 893 |
| `rewrite --threads 4096` *aims at 8% retries* | 35,185 | 107.5 | 257 | 374 | 1.09 | 808 |
| `rewrite --threads 4096` *aims at 16%* | 37,423 | 95.7 | 305 | 598 | 1.20 | 882 |
| `rewrite --zipf 0.5` limit 32 | 19,614 | 31.1 | 56 | 81 | 1.02 | 178 |
| `rewrite --zipf 0.5` limit 64 | 26,359 | 18.7 | 63 | 139 | 1.03 | 151 |
| `rewrite --zipf 0.5 --threads 4096` | 45,010 | 86.0 | 193 | 558 | 1.13 | 785 |
| `rewrite --zipf 0.5 --threads 4096` limit 1,024 | 32,455 | 37.4 | 602 | 910 | 1.39 | 872 |
| `rewrite --zipf 0.5 --threads 4096` *aims at 12%* | 33,077 | 115.7 | 264 | 521 | 1.14 | 783 |
| `rewrite --zipf 0.5` *whole pages* | 10,568 | 7.9 | 537 | 1,010 | 1.12 | 469 |
| `counter --threads 1` | 811 | 1.2 | 2 | 3 | 1.00 | 16 |
| `counter --threads 8` | 914 | 8.6 | 12 | 13 | 1.00 | 17 |
| `counter` | 945 | 655.4 | 753 | 753 | 1.00 | 82 |
| `counter --add` | 176,698 | 3.5 | 5 | 7 | 1.00 | 62 |
| `counter` *back-off* | 789 | 76.3 | 4,391 | 5,215 | 8.54 | 84 |
| `slow` 5 slow ones, 2 tries at most | 20,647 | 12.1 | 319 | 475 | 1.06 | 90 |
| `slow` *back-off*: 1 slow one, after 21 tries | 23,534 | 8.6 | 541 | 3,004 | 2.46 | 90 |
| `dispatch` | 33,899 | 16.0 | 50 | 133 | 1.04 | 108 |
| `dispatch` *back-off* | 27,213 | 18.2 | 77 | 223 | 1.04 | 123 |
| `dispatch` *whole pages* | 4,709 | 119.8 | 416 | 571 | 1.09 | 107 |
| `dispatch` limit 64 | 22,956 | 26.1 | 46 | 116 | 1.02 | 121 |
| `route --threads 16` | 447 | 35.1 | 101 | 128 | 1.00 | 390 |
| `route --threads 1` *ranges only* | 19 | 36.1 | 156 | 156 | 1.00 | 33 |
| `heap --block-bytes 1048576 --threads 1` | 286 | 3.5 | 4 | 11 | 1.00 | 17 |
| `heap --block-bytes 1048576 --threads 64` | 284 | 225.3 | 228 | 229 | 1.00 | 37 |
| `heap --block-bytes 100000 --threads 64` | 266 | 240.6 | 252 | 252 | 1.00 | 47 |
| `counter --add --threads 16000` | 258,928 | 61.2 | 81 | 87 | 1.00 | 908 |
| `counter --threads 4096` | 782 | 4948.0 | 5,436 | 5,436 | 1.19 | 365 |
