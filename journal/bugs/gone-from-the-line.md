---
status: fixed
---
# gone-from-the-line: a node refused all writers for 2.5 s, for a section that never came back

**How it showed.** Four of 2,200 seeds of `--calls --regime one-at-a-time` had sections of 2.0 to 2.3 s, after a disk had been full for a while. A node went on refusing writers although it had room again.

**Found by.** A sweep of the simulator.

**Cause.** It came with the fix for [large-try-loses-on-full-disk](large-try-loses-on-full-disk.md). Younger writers waited for the section that was first in line for the log, until it had stayed away for 2.5 s.
In each of those runs that section never came again. A call does that when it goes to its executor, and so does a batch whose oldest call has ended.

**Fix.** They wait for half a second after its last try, plus as long as it had been losing there, since its back-off grows with that. It keeps its place for as long as before.

That left a section which had been losing for seconds. A writer then waited 1.9 s for it, on disks that had been given a gigabyte. So nobody waits in line while the log has ample room: what the largest write wants, and more than a full disk ever leaves beside it.
On disks that stay full, the wait stays.

**Test.** `room::a_section_that_was_turned_away_and_never_returns_does_not_hold_up_the_others`, and `room::nor_does_one_that_had_been_losing_for_seconds`. The four seeds passed with the first part of the fix, on the code that had failed them.

**Cost.** A section that comes to a node with a long back-off is passed over there until its second try.
