---
status: open
kind: slow
summary: At full load, one machine that is two or three times slower than the rest keeps its homes, and sections on the other machines take up to 3.6 s.
workaround: Leave the machines some headroom, or remove the slow one.
tests: [`a_slow_leader_does_not_hold_up_the_other_machines`](../../testing/sim/tests/suite/tail.rs), [`the_failover_of_a_slow_leader_keeps_the_bound`](../../testing/sim/tests/suite/tail.rs)
---
# slow-leader-keeps-homes: a saturated machine is excused while its peers are not (open)

**Found by.** A model, in [its study of the slow sections on 64 machines](../runs/tail-on-fleet.md).

**How it shows.** On 64 machines, 78% of the sections over 2 s were queued at one slow machine's homes, or open while those failed over.

In the simulator, six seeds give 2.9 to 3.6 s, and the same six give 2.6 to 3.6 s at `4d75c084`. So the four cures of the tail do nothing for this bug.
The test of the failover fails above 3.5 s, and the other above 4 s. That one's ceiling was first set to 3.5 s from one run of 2.8 s, and raised when the same seed gave 3.6 s. It was below the bug's own figure: `4d75c084` takes 3.58 s on that seed.

**Cause.** A node whose own work saturates it is not judged late, whatever its peers' state. Its backlog grows until it seems silent, and its homes then fail over with that backlog.

**What was tried.** Shedding a home after 2 s of saturation restored the rate and the bound in the simulator, but only after 10 s, and it broke the test of surges. Shedding after 0.5 s broke five tests.
