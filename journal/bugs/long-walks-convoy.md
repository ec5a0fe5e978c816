---
status: open
kind: slow
summary: When thousands of threads walk the same trees flat out, each write near a root holds most of them up, and the slowest sections take 6 to 17 s with no fault, where 0.3.0 took 4 to 7. On 16 machines `trees` makes a tenth of `rewrite`'s rate. On 64, with 40,000 threads, it collapses to 1,500 a second, and sections take a minute.
workaround: Use fewer threads. On 16 machines a quarter of them made the same rate within the 2 s.
tests: [`long_walks_keep_the_bound_beside_a_few_writes_near_the_root`](../../testing/sim/tests/distant/trees.rs)
---
# long-walks-convoy: sections that walk trees wait for seconds on saturated machines (open)

**How it shows.** On RACK, `trees` should make half of `rewrite`'s rate with no section over 2 s. [It misses both](../runs/final-clusters.md), as release 0.3.0 does. **Its slowest section is worse than 0.3.0's in six pairs of six,** at a rate that is a little higher. We have not found which change did that. Where hosts took a fifth of the time, [a section took 28 s](../runs/rack-linked.md#after-the-cures-for-long-walks).
On [FLEET](../runs/final-clusters.md#linked-data) both releases collapse: a section took 65 s, and 87 s with 0.3.0. Those caches were half cold, and no slow log was kept.

**Found by.** Runs on 16 machines, with 10,000 threads that never pause.

**Cause.** A section reads over 200 lines, so its commit locks at nearly every home. That sets the rate, and 10,000 threads then wait about a second each, however they are ordered.
A write near a root beats every walk that has passed that node, and its retry keeps the line while the readers' locks drain. [The slow logs](../runs/rack-linked.md#what-limits-it) show this.
The slowest section that we read took 19 s. It waited 3.2 s for a tree's top line, and then took 400 short steps over several tries.

**Why it is open.** [Four other rules for waiting](../runs/rack-linked.md#what-did-not-help) did not help. A home where a try has only read would have to vouch for those lines without locks, which changes the protocol.

**Test.** `distant::trees` has 400 walkers on nodes whose cores they fill, and four writes a second near the root. It is expected to fail, and does with six seeds of eight. With those writes moved out of the tree, one seed of four still failed.
