# A simulator that runs the real code

**The problem.** The bugs that lose data need three or four faults in a particular order, a few milliseconds apart. A run on
real processes tries a handful of orders a minute, and cannot repeat one.

## Design

`testing/sim` runs the real `Node`, `Coordinator`, `Try`, cache and storage code in one thread, on simulated time. Messages
pass through the real codec, and state through the real log and checkpoint files, on a disk in memory that tears what was not flushed.
Only sockets, threads and clocks are replaced.

- **A queue of events of our own.** Turmoil and madsim were weighed on paper only. They replace an async runtime, and the protocol has
  none to replace. A program's thread is a future that awaits only its port, so the executor is twenty lines.
- **Exact replay.** Raft's library draws its timeouts from the thread's generator, so the protocol never ticks it. A test runs seeds
  twice, on different threads, and compares a hash of every packet and its time.
- **Swarms.** A seed draws the cluster (1, 2, 3 or 5 replicas), its speeds, budgets and load, and only some kinds of fault. Logs of
  16 KiB and memory budgets of 4 KiB make checkpoints and copies happen all the time.
- **Four regimes.** *Calm* (3%): nothing may fail but by conflict. *One fault at a time* (22%): the 2 s and 5 s bounds are checked. *Storm*
  (65%): anything at once, but one spoiled disk until it has caught up. *Reckless* (10%): any number of emptied disks; the cluster may block but
  not lie, and must work again after `holdfast force`.
- **Five judges.** The history checker; slabs, whose owner knows every byte; a wiretap that fails on any two messages that contradict each
  other (two decisions for a try, two leaders in a term); the system's own assertions; and, after healing, progress and equal replicas.
  A run of 1,000 seeds or more also fails if some kind of event never happened.

      cargo run --profile sim -p holdfast-sim -- --seeds 100000
      cargo run --profile sim -p holdfast-sim -- --seeds 20000 --upheavals    # see bugs-members.md
      cargo run --profile sim -p holdfast-sim -- --replay 42 | less

## Random faults were not enough

Our first guess was that random faults, aimed at delicate messages, would do. After the first fixes 20,000 seeds showed no wrong answer, and
that looked like success. Planting bugs showed that it was partly blindness. So we added *plots*: outlines such as "a bare majority commits,
then one of its disks goes back in time and the rest are taken away", with everything else still drawn. Seeds that caught each bug:

| planted bug | before plots | with plots | its scripted trap |
|---|---|---|---|
| no ceiling | 0 of 1,500 | 20 of 504 | 7 |
| an old disk votes | 2 of 1,500 | 20 of 327 | 9 |
| a stamp is believed without a majority | 2 of 1,500 | 14 of 1,500 | 7 |
| a prepare is accepted in any term | 4 of 1,500 | 5 of 1,500 | 2 |
| the coordinator aborts on a timeout | 2 of 1,500 | 1 of 1,500 | 1 |
| a fence is ignored | 0 of 1,500 | 0 of 1,500 | 8 |
| read locks are lost on failover | | 0 of 1,500 | 4 |
| a restart voids no election | | 0 of 1,500 | 9 |
| a restart leaves the term open | | 1 of 50,000: it was [a real bug](../runs/bugs-simulator.md) | 9 |
| a follower answers before its flush | 20 of 470 | 20 of 405 | |
| a commit does not raise the clock | 20 of 306 | 20 of 302 | |
| the witness accepts a closed id | 20 of 350 | 20 of 272 | |
| a skipped flush | 20 of 109 | 20 of 151 | 10 |
| a checkpoint misses writes | 20 of 162 | 20 of 137 | 11 |
| a commit is forgotten early | 20 of 128 | 20 of 111 | 3 |
| a read ignores a prepared write | 20 of 48 | 20 of 42 | |
| an outcome is forgotten early | | 20 of 35 | 3 |
| the cache is not told | 20 of 31 | 20 of 31 | |
| an add is applied twice | 20 of 23 | 20 of 23 | 11 |
| a stamp is reused | 20 of 20 | 20 of 20 | 6 |

Plots for stale writers and for a dead node's last words came after these figures; the ignored test `how_many_seeds_catch_each_bug` measures
again. The lesson stands: some bugs are caught only by a scripted trap, so both are kept, and `make test` demands that all twenty are caught.
Each bug is one `planted(Bug::…)` in the real code, and constant `false` in a release build (`testing/planted/src/lib.rs`).

## The long run

Seeds 0 to 99,999, at about commit a866598: 362 simulated hours, 1.6 billion messages and 15 million committed sections, in 517 s on 20 threads of
a busy machine (44 ms of CPU a seed). No wrong answer. Four seeds failed: three stalls of 5 s, since fixed, and one group of two replicas that
stayed blocked ([fixed later](../runs/bugs-members.md)). In the seeds that passed, the slowest section under a single fault took 1.98 s, which is no
margin at all; for 13 of the 19 kinds of fault it was under 1.1 s. Two earlier runs, of 50,000 and 60,000 seeds, each found new bugs, so this
one should be repeated after every change to the protocol. One seed with `--nodes 1000` took 20 s and 580 MB, and passed.

A later search ran fresh seeds from 12,000,000 on, batch by batch on whatever the code then was, beside the work on speed: 540,000 ordinary seeds (100,000 with
`--cells`) and 150,000 with `--upheavals`, about 2,800 simulated hours. Seven failed. Four were bugs in the system, none of which gave a wrong answer, and three were
[mistakes of the test](../runs/bugs-simulator.md#where-the-test-was-wrong). The longest run of ordinary seeds without a failure was about 200,000, so there are likely to be more. Indeed the next 30,000 found a fifth, a copy that never ended.

## The traps

`tests/suite/traps.rs` and `moves.rs` stage the twelve traps of the starting design by holding messages back: (1) aborting on a timeout, (2) a
no that turns into a yes, (3) "no record" that means two things, (4) read locks after a failover, (5) a retry that replays writes, (6) stamps
against real time, (7) "not found" from a stale view, (8) a sender paused after its own check, (9) an old disk, (10) torn against corrupt,
(11) adds out of order and over a checkpoint, (12) moving a slot. `one_commit.trace` is one commit, message by message.

## What it cannot find

- Anything outside the protocol and storage crates: TLS and framing, the server's and the library's threads, the heap, the C interface,
  the real file system. `holdfast chaos` covers those.
- Overload. Rounds take no time and links have no bandwidth, so queues never fill. It missed a hand-over that failed only under real load.
- Large values: sections are a few KiB, and no run is long enough to wrap a counter.
- Two old disks at once, which nothing can detect and the promises exclude.
- Bugs much rarer than the one in 50,000 that it did find. That one shows that there may be more.
