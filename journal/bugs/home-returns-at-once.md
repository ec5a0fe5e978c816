---
status: open
kind: slow
summary: A home that has failed over from a briefly silent leader returns to it within a second, so its sections meet two changes of leader.
workaround: None.
tests: [`a_home_does_not_come_straight_back_to_a_leader_that_was_silent`](../../testing/sim/tests/suite/tail.rs)
---
# home-returns-at-once: a leader that was silent gets its home straight back (open)

**Found by.** A model, in [its study of the slow sections on 64 machines](../runs/tail-on-fleet.md).

**How it shows.** On 64 machines a home went back after one second, with 5,887 prepared tries. In the simulator it takes 0.1 s.

**Cause.** The former leader has noticed nothing, so it counts as having been well all along.

**What was tried.** Counting silence as lagging cures the test, but broke two tests of stolen time, by an election and a section of 2.2 s.
