# Where the time goes on FLEET

## The question
How far is the main job at full size from what its machines allow, and is the difference work, a tail, or waiting?
One machine cannot say: it has no hops between machines, no unequal hosts and no 40,000 threads. FLEET is the smallest set-up that has the customer's threads and machines.

## The runs
Release 0.3.0 (`3d4daf35`) on 2027-01-10: 64 shared virtual machines of four cores, 128 homes, 64 GiB and 40,000 threads, with no fault of ours. The tables are from [`bench/phases`](../../bench/README.md#where-the-time-goes).
Each figure is one run. **This was a poor draw:** flat out, the hosts took 13% of the median machine's time and 54% of the worst one's. An earlier draw [made 267,600 a second](fleet.md#the-final-code), so trust the ratios.

| run | sections a second | median, ms | slowest 1%, from | slowest | verified |
|---|---|---|---|---|---|
| the yardstick flat out, 20 s, before ours | 174,600 | 180 | 891 | 4.9 s | yes |
| **flat out, 60 s** | **163,600** | 190 | 1,139 | **9.1 s** | yes |
| flat out, 30 s | 191,900 | 167 | 729 | **12.1 s** | yes |
| the yardstick flat out, 20 s, after ours | about 149,000 | 176 | 1,203 | 6.2 s | no |
| the yardstick with pauses of 600 ms, before | 52,300 | 136 | 673 | 2.2 s | yes |
| pauses of 600 ms, 30 s | 57,300 | 84 | 328 | 1.3 s | yes |
| the yardstick with those pauses, after | about 56,000 | 95 | 408 | 1.5 s | no |
| `--zipf 0.5` flat out, 15 s | 128,000 | 256 | 1,171 | **7.9 s** | yes |
| `--whole-pages` flat out, 15 s | 20,100 | 1,671 | 7,209 | **35.7 s** | yes |

We failed to collect four machines' output of the later yardstick runs, so those are scaled from 60 machines and are not verified. No run passed the p99 gate, the yardstick's included.

## The table
A machine has finished the sections once it has made 36,988, which is what the slowest made in the whole minute.

| phase | limit, s | half, s | 90%, s | last, s | tail, s | computing | sending | on disk | waiting | stolen | the last six: stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| founding | | 3.0 | 3.1 | 3.2 | 0.2 | | | | | | |
| loading 64 GiB | 21 | 73 | 83 | 104 | 20 | 14% | 18% | 6% | 48% | 13% | 41% |
| 2.4 million sections | 3.8 | 16 | 23 | 60 | 37 | 30% | 24% | 6% | 24% | 16% | 42% |
| reading it all back | 7 | 13 | 15 | 16 | 1.5 | 18% | 25% | 1% | 48% | 8% | 34% |

The shares are of all four cores, on the first 90% of the machines, until those had finished. *Computing* is the node and the program, with their system calls. *Sending* is interrupts and all other processes:
mostly the tunnel that carries these machines' traffic on their own cores, and some of the kernel's work for the disk. *On disk* and *waiting* are idle cores, with and without a disk request outstanding.

**The limit is the network.** With all machines sending 512 MiB to a neighbour at once, the median one sent 150 MB/s (53 to 403). Its disk wrote 2,500 MB/s (980 to 3,900), so the disks could carry ten times as much.
Loading must bring 3 GiB to each machine, and reading back 1 GiB. A section needs 15.4 KB on the wire with no gateway between, which allows 620,000 a second, or 44,000 with whole pages.
That counts no CPU and no wait. The yardstick, which pays both, would take 14 s for those sections.

| one section, ms | all | stamp and reads | commit | lost tries | the rest |
|---|---|---|---|---|---|
| flat out: typical | 264 | 164 | 95 | 3 | 2 |
| flat out: slowest 1% | 2,097 | 1,258 | 288 | 521 | 30 |
| pauses of 600 ms: typical | 87 | 43 | 44 | 0 | 0 |
| pauses of 600 ms: slowest 1% | 349 | 162 | 166 | 19 | 2 |
| `--zipf 0.5`: slowest 1% | 1,180 | 426 | 144 | 541 | 69 |
| `--whole-pages`: typical | 2,082 | 1,773 | 127 | 176 | 6 |

These are means over the middle fifth and the slowest hundredth, on four machines whose programs logged every section. Those four were slower than the rest, in part by that logging.
The first read includes its wait for the stamp and for a place in the program's window, which the log does not tell apart. The body itself takes under a millisecond.

## Why the last were last
**They were slower machines.** A machine's sections and its stolen time correlate at -0.7 in each of the four runs that we looked at. The last one had lost 54% of its time, and made 23% of the median's sections. In the second run flat out the last had lost 58%, and with whole pages 72%.
Work was equal, and nothing failed. But slow machines also hold up the others, since each section needs up to twelve homes and a path through the grid to each: in the minute flat out every program had a section of over 2 s.
In the whole sitting of nine minutes, followers stood against a lagging leader 74 times, with no fault behind it.

## What follows
- **Sections mostly wait.** At the load that matters no resource is near full: the cores are 40% idle, the node's loop runs for 45% of the time, and a machine sends 22 of its 150 MB/s. The time is two rounds of hops, half for the stamp and reads and half for the commit.
  So change the coordination: first reads beside the stamp, and fewer waits in each hop. The loop also waits for a core for 19% of the time beside idle ones, which is worth a look.
- **Flat out, the tail is the trouble.** The rate is level with the yardstick's here, and a quarter of the wire's limit. The slowest section misses the 2 s by far, on the machines that have lost half their time. Their work should move: leaders, gateway duty and corners.
- **Loading is five times its limit, with the cores half idle.** Each machine has 16 threads that read before they write. It needs more in flight.
- **Whole pages are the hard case.** Nine tenths of a section pass before its commit begins, and one took 36 s.
