---
status: fixed
---
# subtractions-outrun: a copy never ended, and stopped all other writers of its home

**How it showed.** A second reading of the fix for [endless-copy](endless-copy.md). One program subtracted one from each of many counters, again and again, while a node came back with an empty disk. The copy failed each time. After five failures no other section of that home committed any more, and the subtracting went on at full speed.

**Found by.** A second reader of the fix for endless-copy, in the simulator.

**Cause.** A section that only subtracts or writes zeros counts as a free, which needs no room. It was exempt from the holding back too, though its patches are as large as any. Each failure that it caused cut the others' rate to an eighth.

**Fix.** Every section pays for the bytes that it changes. Reads and the zeroing of whole pages cost nothing, as before.

**Test.** `outrun::a_section_that_only_subtracts_is_held_back_like_any_other`. It runs with sections that are enacted at once, and in large steps. Without the fix the follower never catches up.

**Cost.** While writers are held back, the few bytes that a free changes share their rate.
