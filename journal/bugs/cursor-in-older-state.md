---
status: fixed
---
# cursor-in-older-state: a scan missed keys, and gave others twice, if a part read an older state

**How it showed.** Every other part of a hash map's scan was read in a recent section, whose moment was from before the map grew. Of 100 keys that never left, 6 or 7 were missed, and 8 to 10 came twice.

**Found by.** A model, which read the cursor's code against its promise.

**Cause.** A cursor may lead into a table that is not there, and the scan then sorts the bucket's keys as that table would. That takes the bucket's salt, which is drawn at its first overflow. In the older state it was still 0.

**Fix.** Such a part is `Invalid`. So it is in a map of version 2, whose tables each have a salt of their own. Where the salt is known, the answer was and is right.
The cursor could have carried the salt, but programs store cursors, and 0.4.0 would refuse the new ones.

**Test.** `a_cursor_is_right_or_refused_in_a_state_before_the_one_that_gave_it`, in [beside_loads.rs](../../crates/holdfast/tests/sections/beside_loads.rs).

**Cost.** A scan that goes back in time must repeat such a part in a later state.
