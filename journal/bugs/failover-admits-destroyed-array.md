---
status: fixed
---
# failover-admits-destroyed-array: a write to a destroyed array committed during a failover

**Found by.** A model testing the clients.

**How it showed.** Sixteen threads wrote through the handles of destroyed arrays while one node of three was killed. Of about 2,000 sections, 3 to 5 committed with no error. Without the kill all were refused.

**Cause.** [The question whether an array was destroyed](freed-memory-is-read.md) is dropped if its home is lost, since the try may need only the array's other homes.
It went by the allocator's hint, which counts a home as out of reach as soon as its leader's link is down. An allocator can go elsewhere at no cost, but this question has no other answer.

**Fix.** The question waits until the home has been sought in vain for longer than a failover takes: five times `--failover-ms`, so one second. The commit's postponed questions do likewise.

**What stayed.** After that second, or at the timeout, the question was dropped as before. Since [serials](../decisions/serials.md) it never is.

**Cost.** A section that uses an array waits for a failover of the array's first home, even if its elements lie elsewhere. If that home is lost, sections wait for about a second, and later ones not at all. With a shorter timeout they can fail during that second.

**Test.** `a_destroyed_array_is_refused_while_its_first_home_fails_over`.
