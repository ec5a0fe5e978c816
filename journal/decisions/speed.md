# Where the main job's time goes

Figures are sections a second on BOX, and microseconds of CPU a section over all processes. They come from a 32-core virtual
machine that ran nothing else, but whose host did: the same command gave 43,000 and 61,000 within two minutes, and the first
run on a fresh machine was usually the slowest. Runs took 4 to 8 s. Only variants that ran in turn can be compared, and
a difference under 15% proves little. The final figures are in [journal/runs/box.md](../runs/box.md).

## Cache misses: kept
A section touches 11.5 random pages on three replicas, and a profile of a node showed mostly waiting for memory. Homes now
prefetch what a whole entry will write before they apply any of it, ops have a fixed layout, and undo records lie in a ring.
All three went in together.

| | sections/s | CPU us |
|---|---|---|
| the baseline, `8a5f903` | 42,334; 40,124; 40,614 | 302 to 315 |
| `f69f7f2`, unpaced | 54,214; 51,859; 51,421 | 267 to 277 |

## Followers apply on other threads: kept
We took the lanes for the bottleneck, since their profiles were mostly wake-ups. Counting samples by thread said otherwise:
each node's own thread was 95% busy, and the lanes about 65%. Of a BOX node's six replicas four follow, and nothing waits
for those to apply. So a follower stacks its entries, and a helper applies them 64 KiB at a time (`home/custody.rs`). The
protocol sees the same state whether or not a helper ever runs, so the simulator needs no threads for it.

With the same compute node, in turn, once: 56,020 before and 64,821 after, at 260 and 261 us. We expected to take 40% off
the node's thread. The helpers took about 20 us a section, a sixth. Running each home's leader on a thread of its own was
weighed on paper only: all replicas share one context, and it would have been a rewrite of the node.

## Sections that wake each other: lost (`2b7edde`)
Waking a thread on an idle virtual core costs the waker 15 to 20 us, and a section sleeps twice. So the lane woke only two
sections a round, and each of those woke two more.

| | sections/s | the compute node's CPU us | packets a section |
|---|---|---|---|
| the lane wakes all | 49,796; 60,862 | 141; 138 | 3.7; 2.8 |
| sections wake each other | 50,506; 43,301 | 159; 165 | 4.8; 5.7 |

The wake-ups cost as much wherever they are made, and the lanes, now idle more often, sent thinner packets and had to be
woken themselves. It was removed.

## A second thread for sending: lost on BOX, kept for nodes with many peers (`27cde28`)
System calls were a third of a node's thread. With the courier a busy node works on the next round while the last one's
packets are written. On BOX: 49,796 and 60,862 with it (309 and 293 us), 59,433 and 65,261 without (276 and 263 us).
Shorter rounds meant more packets, and there is one more thread to wake. It now runs only on a node
with over 12 peers, because between real machines a packet costs 25 to 40 us. **That it helps there is a guess**: no run has
compared the two. (It held packets for a round more on the slowest machines, and [is gone](slow-machines.md#what-helped).)

## Fixed against adaptive batching
A loop takes whatever has arrived, so its batches grow with the load. The alternative is a round of fixed length; commit
`f2132d2` has both, with `HOLDFAST_ROUND_US`.

| rounds, in turn | 625 threads | CPU us | packets a section | one thread's p50 |
|---|---|---|---|---|
| adaptive | 52,889; 53,655 | 263; 267 | 2.9 | 1.7 ms |
| 500 us | 57,996; 53,604 | 231; 239 | 1.8 | 3.6 ms |
| 1,500 us | 37,477; 38,046 | 238; 229 | 1.2 | 9.5 ms |

Fixed rounds double a light load's latency at best, so the switch was removed. But at full load, 500 us saved 11% of the CPU at the same
rate. One earlier run, at `2b7edde`, had shown no such gain (40,794 at 324 us, beside 43,668 to 49,108 at 329 to 348 us). A shortest round that applies
only under load might have both, but in [later runs](node-cpu.md) fixed rounds mostly lost rate.

Between the two lies the pacer, an allowance of packets a second for each loop, made for 64 machines. On BOX it gained nothing:

| allowance, at `f69f7f2` | sections/s |
|---|---|
| none | 54,214; 51,859; 51,421 |
| 30,000 | 51,851; 49,105; 53,798 |
| 12,000 | 52,784; 45,118; 49,903 |

We feared that it would hold up a lone thread. It hardly does: 550 sections/s with it, and 573 without. Still, a loop with
12 peers or fewer is no longer paced, nor is a lane with 4 open sections or fewer.

## Tried once or twice, and not taken
The first row and the last four ran while sections still woke each other.

| | sections/s | beside | |
|---|---|---|---|
| fat LTO, one codegen unit | 49,108; 43,668 | 48,580 | The build took 208 s instead of 42. |
| 8 lanes | 44,401 at 344 us | 4 lanes: 51,795 at 268 us | 5.5 packets a section instead of 3.1. |
| 2 lanes | 45,155 at 265 us | 4 lanes: 49,796 and 60,862 | 1.3 packets a section. |
| the nodes' directories in memory | 58,299 | 56,020 | So the disk is not the limit yet. |
| 1,250 threads | 54,665 | 43,668 to 50,081 | p50 doubles. |
| the compute node pinned to 8 cores, 2 lanes | 55,439 at 232 us | 47,671 at 305 us (under a profiler) | Warm cores are cheap to wake. But a library must not pin its program's threads. |
| the compute node under `chrt -b` | 68,452 | the same | One run, so perhaps luck. Woken threads then pre-empt nobody. That too is the program's choice. |
| glibc's allocator in the compute node | 44,415; 184 us there | 43,301 and 50,506; 159 to 165 us | What a C program gets. |

`libholdfast.so` brings no allocator, and [uses the C library's](../bugs/own-allocator-rewound.md). The command's, mimalloc, makes 1.5 MiB resident for each thread unless huge pages are
turned off for the whole process, which is not a library's decision either.

## Whole pages
By now the nodes write as fast as `dd`, so only fewer bytes can help ([figures](../runs/box.md#whole-pages)). A section writes 1.47 times its three copies.

- **Fewer tries in flight,** since a bulky try that loses has wasted its share of the disk. With 32 a lane instead of the adaptive limit, tries fell from 1.11 to
  1.06 a section and bytes from 208 to 200 KB, and the rate rose by a tenth on a busy machine. With 20 on a quiet one, the first four seconds gave 9,152 a
  second against 9,118. That is no clear gain, so a limit that weighs bytes was left out.
- **A log of eight times the data** would save about an eighth of the bytes, on paper. It doubles the log's room and its replay, and was not built.
