# large-try-loses-on-full-disk: a section over many homes can keep losing at full logs

**This is open.**

**How it showed.** On disks that the data has filled, and that write checkpoints slowly, a section over many homes loses again and again while smaller ones commit. It gives no wrong answer, and commits once the load eases or the disks have room.

**Cause.** A write that waits for the log has no place in line. The section needs room at all its homes at once, and retries ever more slowly, so the small ones have taken each bit of room before it is back.

**What we tried.** Nothing new. [Earlier attempts](room.md#a-review) with the back-off made it rarer. A cure needs a line for the log's room, across the nodes of all those homes.

**Test.** `room::a_section_over_all_homes_gets_its_turn_at_logs_that_small_ones_keep_full`, in the simulator's suite. It is expected to fail.
