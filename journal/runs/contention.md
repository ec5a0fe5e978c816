# Runs under contention and overload

The story of the runs of 2027-01-04, as told at the time. [Performance](../../docs/reference/performance.md) has the present figures.

All runs are on [BOX](../../bench/workloads.md), with 625 threads unless they say otherwise, and all were verified. The machines were shared
virtual ones and the runs short, 2 to 10 s: the same case can differ by 30%, so compare only within a group.
[The journal](../decisions/contention.md) says what was tried and why.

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

After [the later batching](../decisions/batching.md), each was run once more, at `8ac362a`: 6 s on 16 cores of the Xeon, on one cluster, all verified. Plain `rewrite` gave 78,311 before and 69,290 after, and shares are of the higher.

The runs are the sitting `after-batching` in [contention.csv](../../bench/results/contention.csv).

A node took 779 MiB at most.

## What falls short
- **With 16,000 threads, earlier commits had sections of 2.3 s,** over the 2 s gate. We never proved why. A lane's limit now
  [heeds how long its sections wait](../decisions/overload.md#limits-drift-apart). In the last three runs the slowest took 0.43 to 0.56 s, but
  [one run before them](../decisions/program-cpu.md#before-and-after) had a p99 of 1.7 s.
- **A thread costs about 200 KiB in `holdfast bench rewrite`,** stack and allocator included, and at b048a35 cost 60 KiB in `dispatch`. The two programs
  use different allocators; we did not separate their share from the sections'.
- **One line serves 1,000 to 2,000 read-and-write sections a second,** and less between machines. They wait their turn, so 4,096
  threads on one counter wait 5 s each. Use adds, or shard.
- **Quick sections wait for a slow one that has lost.** It holds its lines until it commits: up to 1.3 s for a body of 1 s.
- **A lane has one limit on tries in flight.** If many of its tries lose, sections that conflict with nothing are held back too.
- **Overload is shed by the caller.** The library queues one section for each thread, until the timeout. The benchmark drops
  arrivals that find no thread within `--shed-ms`, and the recovery time is that of this backlog.

## Every run
A limit is `HOLDFAST_TRIES_IN_FLIGHT`, and `design` names a design that was on trial.

**3aacf52, quiet.**

The runs are the sitting `against-targets` in [contention.csv](../../bench/results/contention.csv).

**69ce9b1, the final design; other work ran on the machine at times.**

The runs are the sitting `final-design` in [contention.csv](../../bench/results/contention.csv).

**Very hot data, three times in turn: 9be20c0 as the first design and as the chosen one, then 69ce9b1.**

The runs are the sitting `very-hot` in [contention.csv](../../bench/results/contention.csv).

**b048a35, quiet. It kept half the limit for first tries, which the last three rows showed to be a mistake.**

The runs are the sitting `half-for-first-tries` in [contention.csv](../../bench/results/contention.csv).

**9be20c0, quiet but for the last four rows. The limit adapts, and in a crowd a section claims after three losses.**

The runs are the sitting `late-claims` in [contention.csv](../../bench/results/contention.csv).

**683c74d (seven rows) and ef09694, on a very busy machine. The limit adapts, and a retry claims at once.**

The runs are the sitting `adaptive-limit` in [contention.csv](../../bench/results/contention.csv).

**70d2784, quiet. The first design: a limit of 256, and a retry claims at once.**

The runs are the sitting `first-design` in [contention.csv](../../bench/results/contention.csv).
