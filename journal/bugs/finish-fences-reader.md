---
status: fixed
---
# finish-fences-reader: `upgrade --finish` fenced a program that has a read-only key

**Found by** a model reading the fix of [reader-speaks-for-another](reader-speaks-for-another.md), which made it.

**How it showed.** A program with a read-only key attached to nodes of 0.2.0. After `upgrade --finish` it lost its epoch, once, and rejoined.

**Cause.** From level 2 on, a reader's beat counts only if its link's name has the same key's bits as the name of the epoch's holder. A name that 0.2.0 gave has no such bits.

**Fix.** The view keeps the last read-only epoch that was live when level 2 began, and those up to it are spared the check. In a node's memory that number would not outlast a restart.

**Cost.** An addition to the view, at level 2. Until such a program attaches again, another read-only key can have it fenced, as under 0.2.0. Its farewell is not heeded, so its epoch ends `--fence-ms` after it detaches.

**Tests.** `only_a_reader_that_joined_at_level_2_is_known_by_its_key`, and the case `finish-fences-reader`.
