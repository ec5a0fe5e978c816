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
