---
status: fixed
---
# wide-death-storms: the wide sections of a dead program set off millions of inquiries

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** A program with 32 sections over 256 homes was killed. On six cores they were not settled after 9.8 s, with 169 elections, and 32 nodes took 8 GiB. In another run it took 4.6 s and 40 elections.

**Cause.** If the witness had not settled a try within a heartbeat, every participant asked all three hosts of every other. That slowed the witness, and each new leader began again. Each leader also listed at every tick all the homes that each of its tries awaited.

**Fix.** Among over eight participants, those that are not the witness [take turns](../decisions/settling-in-turn.md). The list is made only when tries in doubt hold half of the home's share of the disk.

**Test.** The model `settling`, and the simulator's `settling`. While one home did not answer, 24 and 96 homes sent 3,133 and 36,694 messages before the fix. The real case then passed two runs of two, on the same six cores.

**Cost.** Nothing for a commit, and no format changes. If the witness and the first in rank are both away, a wide try is settled 0.4 s later for each such home. If only one participant can hear all the others, that waits for its turn, up to 0.2 s for each home.
