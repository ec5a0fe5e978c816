---
status: fixed
---
# old-collections-refused: data that was carried over could not be read

**How it showed.** By reading, and then in a test: every array, map and queue that the former release had made was `HF_INVALID`. A backup and a restore is the only way to carry data over to the new disk format, and brings just those.

**Found by.** Not recorded. It came to light after the fix for unkeyed-map-hash, by reading.

**Cause.** The [salt for maps](unkeyed-map-hash.md) raised the collections' layout to version 2, and handles of version 1 were refused.

**Fix.** They are accepted again. A map of version 1 hashes as it did.

**Test.** `collections_of_layout_1_are_still_read_and_written`, which also finds each key by its offsets, where that layout has it.

**Cost.** Such a map has no salt, so chosen keys can still make it deep.
