---
status: open
kind: slow
summary: A leader that turns late just after both its followers have limped or been out of reach keeps its homes until one of them is trusted again.
workaround: Stop that node.
tests: [`a_late_leader_gives_its_homes_to_followers_that_have_just_recovered`](../../testing/sim/tests/suite/limping.rs)
---
# late-leader-has-no-heir: a late leader keeps its homes if both followers have lately limped (open)

**Found by.** A model's [check of ordinary faults](../runs/check-of-ordinary-faults.md#on-real-processes), on real processes.

**How it shows.** A section took 2.69 s, on a home whose leader had turned late just after both followers had had faults of their own.

**Cause.** A node that has limped is distrusted for a while, and so does not count as better off.

**Why it is open.** Letting such a follower take over would pass homes round among machines that all limp. No fix was tried.

**Test.** `a_late_leader_gives_its_homes_to_followers_that_have_just_recovered` is expected to fail.
