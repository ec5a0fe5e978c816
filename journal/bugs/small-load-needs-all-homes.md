---
status: fixed
---
# small-load-needs-all-homes: while any home was lost, every load was refused

**How it showed.** A load of a few kilobytes ended in `Unavailable`, where a section with the same blocks committed.

**Found by.** A model reading the library.

**Cause.** The first arena has 1 MiB, which lies at up to sixteen homes.

**Fix.** A reservation first peeks at every home. If one is silent, the arena is only as long as its block needs, and so fits between that home's runs. At most half of a record's list is spent so, which is 64 MiB of small blocks.
The list of loads is a named root, so loads still [need its home](others-wait-for-a-lost-home.md).

**Test.** `a_small_load_goes_round_a_lost_home`.

**Cost.** A round trip for each arena.
