# Releases are built with a profile

**The problem.** No layer of the common path is worth more than 5% of the main job, and its profile is flat. That is the shape in which a compiler gains from knowing which branches are taken.

## The design
`packaging/profiled-build` builds with counters, runs `packaging/train`, and builds again. `make install` and `make dist` use it. `make build` does not, since it takes twice as long and a minute more.

| option | verdict |
|---|---|
| A profile that is checked in | It goes stale unseen, and fits only one compiler. |
| Training on the main job alone | Not tried. All code that the run misses is optimized for size, as the mistake below shows. |
| Training on each build: three kinds of `rewrite`, a counter, the heap, a queue, the solver's sections and calls, C, a restart, a backup and a restore | Chosen. |

## A training run that made things worse
The first script stopped its cluster with `holdfast down`. That kills the nodes, so they wrote no counts, and the compiler took the whole server for cold code. The main job **lost 12%**.
Our first comparison hid that: each build ran for a minute or more in its turn, and the host took more from some turns than from others. Runs of 4 s in the order A, B, B, A, each with its stolen time, showed it at once.
Now the nodes get SIGTERM, and the build refuses a profile whose busiest functions include none of the server's.

## What it gains by itself
BOX on 32 EPYC cores, with the directories in memory, in runs of 4 s in turn, at `e786c608`. Cells are thousands of sections a second: the median, and the range. Every run verified.

| | runs of each | no profile | with it | ratio |
|---|---|---|---|---|
| `rewrite` | 12 | 79.2 (73.3 to 81.6) | 90.8 (88.6 to 94.6) | **1.15** |
| its CPU, µs a section | 12 | 231 | 208 | 0.90 |
| `--whole-pages` | 6 | 10.9 (10.5 to 11.4) | 11.6 (11.3 to 12.2) | 1.07 |
| `queues --calls`, which is not in the training | 6 | 31.7 (31.0 to 33.6) | 33.1 (31.1 to 35.5) | 1.04 |
| on another machine, `rewrite` with the profile that lacked the nodes | 12 | 75.3 (54.6 to 83.6) | 66.1 (42.0 to 75.5) | 0.88 |

With the directories on the disk it has not been timed. The whole profiled build took under five minutes on those cores, beside another build.

## Fat LTO
With a profile of its own it took 11.7 minutes, against 3.8 for thin LTO, side by side. Its only runs had the profile that lacked the nodes, on a noisy host: 38.8, 59.9 and 59.1, against 45.4, 53.6 and 53.4 for thin.
That decided nothing. With a sound profile, trained on four cores, it made 86.2, 88.9 and 93.8 in memory, in turn with 74.7, 76.2 and 76.8 for thin LTO without one, and 70.4, 79.2 and 77.6 for `3d4daf35`.
That is 1.17 times, where a profile alone gave 1.15 on another host. Its second build alone took eight minutes, so **thin LTO stays**. The two were not compared directly, since that machine's build fell back to no profile. To try again: `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 packaging/profiled-build`.
