# Runs on one machine

The story of the runs of 2027-01-04, as told at the time. [Performance](../../docs/reference/performance.md) has the present figures.

The [main job on BOX](../../bench/workloads.md): 6 nodes, 12 homes, 3 replicas, 1 GiB, 625 threads that never pause, encrypted and flushed. Every run was verified.
See also [contention](contention.md), [the cost of replication](scale.md#the-cost-of-replication) and [many machines](scale.md).

## The latest sitting, at `59ff892`
On all 32 cores of the Xeon described below, with nothing else of ours running. The commands are [the same](#on-the-xeon).

| target | measured | |
|---|---|---|
| 3 times the best peer; the goal is 5 | 2.3; 2.7; 2.7 times PostgreSQL | **missed** |
| `--whole-pages` reaches 60% of the disk's limit | 58% of the nodes' own 2.3 to 2.5 GB/s, where `dd` did 1.7; p99 99, 101 and 106 ms | **missed**, and the p99 gate in two of three |
| 70,000 sections/s | 74,478; 86,747; 83,825 | met here; [not always on the EPYC](#on-the-quiet-machine) |
| 200 us of CPU a section | 164 to 185 | met here; not on the EPYC |
| a faulty run keeps 85%, and its slowest section takes under 1 s | 90%; 0.54 s | met, in one run |

The runs are the sitting `xeon-32` in [box.csv](../../bench/results/box.csv).

PostgreSQL gains more from the other 16 cores than we do, so the ratios of over 3 below hold only where cores are short. Earlier that day, `--parts 4 --seconds 15` in turn gave
90,896, 100,917, 98,611 and 100,441 at `cd5e502`, against 85,512, 95,777, 98,131 and 98,877 at `8ac362a`.

## Before that
Two kinds of virtual machine were used, and they disagree. The **Xeon** gave us 16 of its 32 cores, while others loaded it and its disk. The **EPYC** had 32 cores and ran nothing else, but its host did.

| target | `47f771f`, on the Xeon | | on the EPYC |
|---|---|---|---|
| 70,000 sections/s | 65,730; 64,610; 79,522; 66,190 | **missed** in three of four | 67,621; 72,190; 68,838: **missed** in two of three |
| 3 times the best peer; the goal is 5 | 4.1 and 3.4 times one run of PostgreSQL; at `0755e90`, 3.4; 3.1; 3.4 | met on 16 cores | not run side by side |
| 200 us of CPU a section | 148 to 163; with four compute nodes, 149 to 195 | met | **missed** at `0755e90`: 210 to 224 |
| a faulty run keeps 85% of the rate | 128%; 99%; **84%** | met in two of three | |
| its slowest section takes under 1 s | 0.60; 0.55; 0.56 s | met | |
| `--whole-pages` reaches 60% of the disk's limit | 58% each time; p99 118 to 123 ms | **missed**, and the p99 gate | **missed** at `0755e90`: 33 to 67%; p99 246 to 387 ms |

The other targets were last measured [before these changes](#the-full-sitting-at-3aacf52), which [the journal](../decisions/batching.md) explains.

## On the Xeon
    bench/box --seconds 20
    bench/peers/run --systems postgres --rounds 1 --seconds 20 --warmup 5 --dir /var/tmp

`61802c3` is the old code.

The runs are the sitting `xeon-16` in [box.csv](../../bench/results/box.csv).

### With faults
    bench/box --parts 4 --seconds 30     # 40 s at 0755e90
    bench/box --faults faulty

Five minutes each, straight after the plain run. The machine's speed drifts by more than the faults cost, so the shares are rough.

The runs are the sitting `xeon-16-faulty` in [box.csv](../../bench/results/box.csv).

### With whole pages
    bench/box --whole-pages --seconds 10

The runs are the sitting `xeon-16-whole-pages` in [box.csv](../../bench/results/box.csv).

The nodes write faster than `dd`, so we take their own rate for the limit. Three copies of the pages are 141 KB: 67% of it with the old, longer log, and **58%** now.

## On the quiet machine
The EPYC, in turn: 20 s of `rewrite`, `dd` of 1 GB, and 8 s of whole pages.

The runs are the sitting `epyc-batching` in [box.csv](../../bench/results/box.csv).

`0755e90` lost, from the moment when [this disk slows down](#why-a-shorter-log-is-quicker-here). So nodes that share a disk now keep shorter logs, and BOX's files should stay under 12 GB.
With that, in a later sitting of `bench/box --seconds 20`, in turn:

The runs are the sitting `epyc-shorter-logs` in [box.csv](../../bench/results/box.csv).

The gain is that the slowdown is gone; the best seconds are no better. The program's own CPU was 113 to 117 us a section, as before.

An earlier sitting shows nothing, since the host kept the cores waiting for up to 458 s in a minute. `61802c3` gave 53,777, 34,479 and 25,006; `0e4f0f5` gave 23,774, 48,471 and 51,166, and with logs of 1,400 MiB 32,464, 40,808 and 59,110.

## The bottleneck now
Latency, since 625 threads each wait for a read and a commit, and each of those waits for the slowest of about six nodes. Most of a commit is the shared disk, which serves one operation at a time.
With whole pages it is the disk's bandwidth, over a third of which goes to checkpoints. Half of the CPU is the benchmark's own process, and on the EPYC about 50 us of that is waking halted virtual cores, twice a section.
The journal has what was tried, [at first](../decisions/speed.md), [for the nodes](../decisions/node-cpu.md), [for the program](../decisions/program-cpu.md) and [since](../decisions/batching.md).

# The full sitting at `3aacf52`
All that follows is older. It is from one sitting on the EPYC, where the rate wanders between about 25,000 and 90,000 from one second to another. "Default" then meant a log of four times the data.
The runs under [contention](contention.md) are from the same sitting.

| target | measured, with default settings | | with `--log-limit 1GiB` |
|---|---|---|---|
| 70,000 sections/s | 55,803; 63,638; 69,005 | **missed** | 73,722; 71,973; 77,144 |
| 3 times the best peer; the goal is 5 | 2.3; 3.7; 2.8 times PostgreSQL, and 2.6 between the medians | **missed** | 3.0; 4.2; 3.1, and 3.0 |
| 200 us of CPU a section | 222; 222; 205 | **missed** | 211; 217; 204 |
| a faulty run keeps 85% of the rate | [76%](#a-faulty-run), mostly because of the network that it needs | **missed** | |
| `--whole-pages` reaches 60% of the disk's limit | [33% and 27%](#whole-pages); it also fails the p99 gate, and once the 2 s gate | **missed** | 51% |
| a faulty run's slowest section takes under 1 s | 0.63 s | met | |
| 4,096 and 16,000 threads keep 70% | 92 to 101%, and 92 to 106% | met | |
| `--zipf 0.5` keeps half | 97 to 106% | met | |
| offered twice the rate, it keeps 80% and recovers | 90 to 112%; within 2 s | met | |
| one counter: under 2 tries; by add, the `rewrite` rate | 1.00 tries; 267,000 and 275,000 a second | met | |
| `dispatch` reaches 20,000 a second | 59,481; 46,678 | met | |
| a node's memory is at most 1.3 times its data and 256 MiB: 922 MiB | 685 MiB at most; 824 MiB in the faulty run | met | 683 MiB |
| an idle node uses under 2% of a core | 1.0 to 1.6%, over 15 s in an empty cluster | met | |

## Against the baseline and PostgreSQL
    git worktree add --detach ../baseline 8a5f903 && make -C ../baseline build
    ../baseline/bench/box --seconds 20
    bench/box --seconds 20
    bench/box --seconds 20 --node-flags=--log-limit=1GiB
    bench/peers/run --systems postgres --rounds 1 --seconds 20 --warmup 5 --dir /var/tmp

Three rounds, in this order, and then one run of a minute (`--parts 4 --seconds 60`). Packets include acknowledgements.

The runs are the sitting `against-baseline` in [box.csv](../../bench/results/box.csv).

- Holdfast does 1.4 to 1.7 times as much as its baseline, and a section takes a quarter of PostgreSQL's CPU. PostgreSQL, with its 128 clients, has the lower latency.
- The ratio of 3.7 comes from PostgreSQL's one slow run. Its best on any machine was 30,811; Holdfast has not sustained three times that.
- Holdfast's runs include checkpoints and encryption, and PostgreSQL's [do not](../decisions/bench-peers.md). etcd is far slower, and we have no good run of it on this machine.

### Why a shorter log is quicker here
This machine's disk slows down once some 12 GB of new files exist. Ten files of 2.1 GB, written one after another and kept:

    for i in $(seq 10); do dd if=/dev/zero of=x$i bs=4M count=500 oflag=direct,dsync; done

| file | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| GB/s | 1.32 | 1.17 | 1.60 | 2.48 | 2.38 | 1.52 | **0.54** | **0.47** | 1.69 | 1.59 |

Here it recovered after two files; [another time](../decisions/node-cpu.md#the-disk-once-the-nodes-were-quicker) it did not. By default BOX's files grow to about 16 GB, and with logs of
1 GiB they stay under 12. The three runs' worst seconds then had 51,000 to 55,000 sections, against 25,000 to 40,000. But the shorter log writes a quarter
more, so it was not made the default then.

## Latency against load
    bench/box --seconds 3 --threads 1 > holdfast.jsonl
    for rate in 2 10 20 30 40 50 60 70; do bench/box --seconds 5 --warmup 1 --rate ${rate}000; done >> holdfast.jsonl
    bench/plot load latency.svg holdfast.jsonl
    bench/box --seconds 5 --warmup 1

![p50 and p99 against the rate served](latency.svg)

One short run each, on a fresh cluster. With a rate, latency counts from the scheduled arrival. Flat out it counts from the section's start, so that run is not in the plot.

The runs are the sitting `latency-against-load` in [box.csv](../../bench/results/box.csv).

At 60,000, 675 arrivals were still waiting at the end. **At 70,000 it fell behind**, by 31,209. That the very next run did 84,756 shows how much short runs differ.

## A faulty run
    bench/box --faults faulty > faulty.json && bench/plot timeline faulty.svg faulty.json

![Each second's sections, and its slowest one](faulty.svg)

Five minutes, four compute nodes, and a leader lost each minute for 10 s; green lines are the returns. It ran at **48,793 sections/s**, with p50 11.0 ms,
p99 31 ms and 236 us of CPU a section. Each of 14,762,657 acknowledged sections was there exactly once. A kill is noticed at once, and the slowest
section then took about 0.1 s. A cut or a pause has to time out, and took 0.58 to 0.63 s.

The rate is **76% of the 64,292** of the minute without faults just before it, which misses the target. The faults explain little of that: the run did 51,250
before its first one, 48,100 in the half minutes that begin with one, and 49,400 in the rest. It differs in another way. So that they can be cut off,
its nodes are in network namespaces on a bridge, and not on loopback. They then count as several machines, so at that commit the pacer spaced their rounds.

A second sitting, on a busier host, ran both networks in turn with no fault (`--parts 4 --seconds 20`, which ends before the first fault is due):

The runs are the sitting `bridge` in [box.csv](../../bench/results/box.csv).

So the bridge alone gives about the faulty run's rate, and most of the gap belongs to it. The pacer was the cause, and since `2abf753` it leaves small clusters alone. In turn on the bridge, 8 s each:
47,954, 46,845 and 45,666 a second before, and 58,932, 57,557 and 66,474 after. The five-minute run [has since been repeated](#with-faults).

## Whole pages
    bench/box --whole-pages --seconds 10 [--node-flags=--log-limit=1GiB]

The runs are the sitting `first-whole-pages` in [box.csv](../../bench/results/box.csv).

Counting only the pages, that is 57%, 38% and 77% of the better `dd`. But the third run itself wrote 2.17 GB/s, so the disk's limit is at least that, and
against it the shares are **33%, 27% and 51%**. Both default runs did 8,000 to 10,000 a second for three seconds, and then 4,000 or less, as their files grew. In the second,
one second committed almost nothing, and a section passed the 2 s gate with no fault; we take that for the disk, but did not trace it ([later work](../decisions/batching.md#a-section-of-2-s-with-whole-pages)).

Of the 211 KB written for a section, 141 are the pages; the rest is checkpoints and the one try in ten that loses. So about two thirds is the most that the default
log allows. With 625 threads that never pause, the mean wait is already 80 ms or more, so p99 stays above 100 ms.

## Earlier sittings
Other commits, on other machines, so compare only within a sitting.

The runs are the sittings `early-*` in [box.csv](../../bench/results/box.csv).
