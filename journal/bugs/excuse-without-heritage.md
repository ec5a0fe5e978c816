---
status: fixed
---
# excuse-without-heritage: a late leader was excused for a home that it had led all along

**How it showed.** Seed 1204 of `--limps --regime one-at-a-time` had a section of 2.08 s. A leader was 157 ms late for 2.6 s, and nobody deposed it.

**Found by.** A sweep of the simulator.

**Cause.** Just after it turned late, the root went back to preferring another node for its home. So it led one more home in another's place, took itself for an heir, and was excused.

**Fix.** A node gets an excuse only when it leads more homes than before.

**Test.** `overload::a_leader_that_the_root_no_longer_prefers_has_inherited_nothing_and_has_no_excuse`.

**Cost.** A node that gains one home and loses another in the same tick gets no excuse.
