# map-keeps-its-tables: a map never shrinks (open)

**How it shows.** A map that had 2,000 entries and has none still has 80 blocks, where a new one has 1. New entries use them again, and destroying the map frees them.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O12.

**Cause.** A bucket that overflows moves its entries to a table of its own, and nothing moves them back.

**Why it is open.** No fix was tried. A removal would have to read the seven other buckets of its table to know that it may fold them, and would then conflict with everybody who uses those.

**Test.** `a_map_that_is_emptied_gives_its_tables_back`, in `collections.rs`. It counts blocks, and is expected to fail.
