---
status: fixed
---
# slot-locked-in-doubt: a slot that could not leave refused half of its prepares

**How it showed.** A slot is moving, and a section that is in doubt has locked one of its lines. For as long as that lasted, sections on the slot's other lines lost half of the time.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H19.

**Cause.** The home froze the slot for a quarter of a second to hand it over, thawed it for as long, and tried again, although the same lock was still there.

**Fix.** If a lock outlasts a freeze, the slot is not frozen again until that lock is gone. The move waits, as it must, and so do later moves from that home.
At first this overlooked a very wide section, whose locks are in a list of their own.

**Test.** `moves::a_slot_that_cannot_leave_for_a_section_in_doubt_goes_on_serving`, and the same `for_a_very_wide_section`. They time the whole section: a first form timed only the commit, and passed without the fix, since it is the read that waits. A test in `shipments::` had demanded that half are refused. It is now `a_move_that_is_stuck_closes_its_slot_once_and_the_others_never`.

**Cost.** The leader looks through its locks four times a second meanwhile.
