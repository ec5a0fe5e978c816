# Linked data on RACK

The question: do `queues --calls` and warm `trees` make half of `rewrite`'s rate on 16 machines of 4 cores, with no section over 2 s? **Neither does.**

`1b1e4761`, 32 homes, 10,000 threads flat out, one run each of 8 to 10 s. Every run verified, without the check for leaks. Hosts took 0 to 9% of the machines that we sampled, and once 41% of one.
Traffic went through tunnels that took about a core of each machine.

| | a second | median, ms | p99, ms | slowest, s | round trips a section |
|---|---|---|---|---|---|
| the yardstick, all to all, 4 GiB | 97,000 | 83 | 370 | 2.0 | |
| `rewrite`, 16 GiB | 76,800 | 122 | 283 | 0.6 | |
| `queues --calls`, 16 GiB | 22,900 | 135 | 1,262 | 2.9 | 4.8 |
| the same, with an early version of the [cheaper runs](../decisions/executor-thread.md) | 22,400 | 152 | 1,540 | 3.0 | 4.9 |
| `trees`, after 20 s; after 12 s | 5,000; 6,300 | 1,294; 1,262 | 5,636; 7,078 | 10.8; 11.7 | 12.5; 11.4 |

- **`queues`:** four calls in ten went to the executor, and waited 0.3 to 0.8 s for its thread. That had 70% of a core, and waited for one for most of the rest. Four variants on 4 GiB made 16,200 to 23,700, each with its executor on another machine, so they tell nothing apart.
  The slowest calls waited 0.9 s for their turn, and then missed about twenty lines one by one.
- **`trees`:** the machines were a third idle. In the sections that took over 1.5 s, 94% of the time went on reads, which waited 1 to 2.3 s for single lines that many sections wanted.

With all the changes to the executor, on another draw of machines and with nodes built without LTO, `rewrite` made 85,700 and `queues --calls` 25,000. Its p99 was 1.7 s and its slowest 3.9 s.
So the ratio is as before, and the slowest is worse. That build also asked for the top priority. `trees` was not run again.

## After the cures for long walks
The question: did [they](../decisions/one-window.md#long-walks) work on real machines, and what limits `trees` now? **They showed no gain.** `trees` makes 0.06 to 0.08 of `rewrite`, and its slowest section takes 13 to 28 s.

`da2bf7a1` without LTO, against `3d4daf35` with it, on one draw of machines. Runs of 8 to 10 s, after 8 to 20 s for `trees`. Every run verified, without the check for leaks.
Hosts took 10 to 24% of all cores, and 34 to 66% of the worst machine's. That is far more than above, so compare only within this table. Its rows are in order.

| | | a second | median, ms | slowest, s | tries | round trips | idle; stolen, % |
|---|---|---|---|---|---|---|---|
| `trees` | `3d4daf35` | 8,400 | 868 | 4.9 | 1.41 | 10.9 | 26; 10 |
| `rewrite`, 16 GiB | `3d4daf35` | 48,700 | 187 | 1.8 | 1.05 | | 25; 15 |
| `trees` | `da2bf7a1` | 3,900 | 3,080 | 12.9 | 1.33 | 15.0 | 31; 16 |
| `trees`, 1,024 threads | `da2bf7a1` | 4,100 | 195 | 2.3 | 1.12 | 9.5 | 28; 15 |
| `trees` | `3d4daf35` | 5,500 | 1,556 | 21.3 | 1.40 | 15.9 | 25; 15 |
| `trees` | `da2bf7a1` | 2,700 | 2,654 | 13.0 | 1.72 | 16.0 | 34; 16 |
| `trees` | `3d4daf35` | 2,500 | 2,687 | 22.0 | 1.48 | 34.5 | 29; 18 |
| `trees` | `da2bf7a1` | 3,100 | 3,277 | 18.4 | 1.36 | 14.4 | 40; 19 |
| `trees`, `HOLDFAST_TRIES_IN_FLIGHT=48` | `da2bf7a1` | 4,200 | 2,261 | 15.2 | 1.38 | 12.0 | 27; 19 |
| `trees` | `da2bf7a1` | 4,000 | 3,146 | 18.9 | 1.64 | 17.0 | 25; 19 |
| `rewrite`, 16 GiB | `da2bf7a1` | 48,800 | 191 | 1.2 | 1.05 | | 22; 21 |
| `trees`, on fresh trees; again | `da2bf7a1` | 2,700; 3,200 | 1,491; 2,851 | 28.2; 21.8 | 2.10; 1.57 | 22.8; 17.2 | 21; 24, and 39; 16 |

**The newer build may be the slower.** It lost two pairs of three, though the older one's own runs differ threefold. In the slow logs its commits took 230 to 270 ms, and the older one's 110 to 150.
It has no limit on tries. With a fixed one they took 160 ms.

### What limits it
The slow logs are from two machines, and have the sections that took over 300 ms.

- **The rate: what a section costs.** A tenth of the threads made the same rate, with no long convoy. A section then cost about 9 ms of the cores, tunnels included, and one of `rewrite` 0.75 ms.
  It still took 9.5 round trips, so these runs were not fully warm. And it reads over 200 lines, so its commit locks at nearly all 32 homes and waits for the most robbed machine. We did not profile it.
- **The tail: writes near a root.** In three runs, three lines took 24, 28 and 53% of the slow sections' time. We read the top six levels before and after a run of 18 s. Of their 252 nodes 31 had changed, and the six worst lines were all among those.
  Each such write beats the walks that have passed the node, and later ones wait for 1 to 2 s or more. From the code: the writer's retry claims the line, waits for the readers' locks to drain, and keeps it for the rest of its walk and its commit.
- **28 of the 31 had changed only their colour,** which no lookup reads. That is a phase of trees that are loaded in perfect balance. One such tree in local memory, with one seed, had 50 such changes a million in those levels between its 200,000th and 800,000th change, and next to none before or after.
  Other writes there stayed at 10 to 30 a million. That is two a second at half of `rewrite`'s 76,800, and fresh trees had their convoys too.

### What did not help
[The switches](../trials/long-walk-switches.patch) apply to `da2bf7a1`. One run each. The simulated ones are `contention tree --machines 6 --processes 8 --keys 65536 --latency-us 5000 --threads 2000 --ms 7500`, which takes over 30 s of a core.

| a second; slowest in s | RACK | simulated |
|---|---|---|
| no change | 2,700 to 4,000; 13 to 28 | 856; 5.1 |
| a long walk's first try takes no turn | 2,800; 18 | |
| nor do its first three take turns or claims | 4,400; 19 | 620; 5.6 |
| no turn at first, only exclusive claims until the fifth try, no scheduler, and no heat from a contended read | 1,000; 18 | |
| it claims what it writes exclusively only just before its commit | 3,100; 22 | 730; 6.4 |

**Wrong guesses:** that readers convoy behind each other's turns, and that the claims are mistaken, since a refusal may name a neighbour on the page. Of the 121 and 47 exclusive claims on unwritten lines in two runs, none covered either run's two worst lines.

### The next step
1. Run both builds in turn on quiet machines, with like builds and the limit on tries, after a minute of warming, on trees that have had two million changes each. Only that can tell whether the rate has fallen.
2. Profile a run with 1,024 threads. Half of `rewrite` needs a section at a sixth of that cost, which no rule for waiting gives. The likely way is that a home where a try has only read vouches for those lines without locks or a log entry. That changes the protocol, so it needs a model.
3. For the tail, keep fewer long walks in flight, since each write near a root beats them all. Without readers' locks, its writer would also have nothing to wait for.
