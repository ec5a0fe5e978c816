# The core that takes the disk's interrupts

The main job's rate halved for seconds at a time, and stopped doing so when `taskset` kept everything off one core.
The disk of these virtual machines has one queue, so one core finishes every request. Rates are thousands of sections a second on BOX, in turn.

| guess | trial | result |
|---|---|---|
| A busy thread keeps the kernel's block worker from that core. | The worker's waiting time, from `schedstat`. | Wrong: 0.26 s in a run of 15 s, against 0.12 s with the core left alone. |
| The same, cured by a longer slice for our threads. | `sched_setattr`, 20 ms. | 37.5, 43.0, 41.3, against 41.3, 38.7, 33.5 unchanged and 46.2, 46.4, 45.9 off the core. The p99 stayed at 38 to 56 ms. `SCHED_IDLE` gave 44.6, 42.8, 43.3, but would starve a node beside a solver. |
| A busy core slows the disk. | A stranger spins there, and Holdfast keeps off it. | Wrong: 31.4, 43.4, 43.7 with it, and 30.1, 43.3, 44.3 without. |
| The disk slows the busy thread. | That stranger's own progress. | **Right: 50 to 59% of that on the next core, while it is charged 83 to 89% of the time.** |

The kernel (built without `IRQ_TIME_ACCOUNTING`) charges interrupts to whoever runs, so the core looks as good as any. A loop that is slowed there never sleeps, and so is never placed anew.
Nearly every section needs that node.

**The cure** takes the core out of the affinity of a node's loop and a program's lanes: 29.4, 39.8, 39.4 became 30.1, 43.3, 44.3, and the p99 fell from 38–46 ms to 28–43. The first pair met a busy host.
The program's own threads are not ours to move, and each sleeps twice a section anyway.

The core is the one with most of the `BLOCK` row of `/proc/softirqs`. That needs no knowledge of drivers, and finds nothing where each core has its own queue.
It is looked up once, so an interrupt that is moved later is not followed. Under eight cores none is given up; that bound is a guess.
