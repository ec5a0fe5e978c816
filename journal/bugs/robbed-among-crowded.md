---
status: open
kind: slow
summary: Where most nodes wait for their cores, a machine whose host takes three quarters of its time keeps its homes, and the slowest sections take four times as long. At nine tenths it hands them over, and a section can take 2.4 s meanwhile.
workaround: Give each node a core of its own, or stop that machine's nodes.
tests: [`a_robbed_machine_among_crowded_ones_gives_up_its_homes`](../../testing/sim/tests/suite/stolen.rs)
---
# robbed-among-crowded: a machine that is robbed for good keeps its homes (open)

**Found by** [a review](../runs/checks-0.4-speed.md) of the case `robbed-leader-hands-over`. That failed on a busy machine, and now hides the waits for a core from its nodes.

**How it shows.** In the simulator, nine machines have four nodes and a program on one core. One machine's host takes more of its time for a minute. The figures are the other machines', from one seed. Nothing is lost.

| taken | its homes afterwards | sections a second | the slowest |
|---|---|---|---|
| as usual | 3 | 78 | 0.31 s |
| 60% | 3 | 73 | 0.64 s |
| 75% | 3 | 64 | 1.22 s |
| 90% | 0, within 15 s | 69, and later 77 | **2.38 s**, and later 0.56 |

**Cause.** Stolen time convicts nobody while most peers are crowded. The machine must be so late that they accuse it.

**Why it is open.** That rule ended [needless elections](../decisions/one-verdict.md#crowded-machines) where theft wanders among crowded machines. It does not tell theft that wanders from theft that lasts.

**Test.** It demands the 2 s at 75%, which holds, and a hand-over within 30 s, which is expected to fail. No test has the miss at 90%.
