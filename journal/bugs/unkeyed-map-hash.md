---
status: fixed
---
# unkeyed-map-hash: whoever chose the keys could make a map deep

**How it showed.** Sixteen keys, found in a few seconds, made a map seven tables deep. Each level is a round trip, and at 32 the map would be taken for damaged.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row S5.

**Cause.** A table's hash was XXH3, seeded by nothing but its depth.

**Fix.** A bucket that overflows draws a salt, and keeps it in its header. Its new table hashes by SipHash, keyed by that. The first table has no salt, since a handle has no room for one. Keys that all meet there make a map as deep as one that was created for no entries.

**Test.** `keys_that_were_chosen_to_collide_make_a_map_no_deeper`.

**Cost.** The collections' layout is version 2, and a map of version 1 [keeps its former hash](old-collections-refused.md). Below the first table, the hash is a slower one.
