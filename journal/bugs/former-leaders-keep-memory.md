---
status: fixed
---
# former-leaders-keep-memory: a replica kept the room of the old versions that it had as a leader

**How it showed.** By reading, and then in a unit test: a replica whose share had fallen to 16 KiB still held 1.9 MB of empty tables.
A node that leads each of its homes in turn could so keep about half its budget for each of them. No real node was seen to run out of memory.

**Found by.** A second reader of the fix for reader-loses-at-hand-over, by reading.

**Cause.** Since [versions outlast a leader's term](reader-loses-at-hand-over.md), nothing drops their tables, and those only grew.

**Fix.** The queue of undo records shrinks when it is larger than the replica's share, and the table of images at each purge.

**Test.** `a_leader_that_steps_down_gives_back_the_memory_of_its_records`, in the server's `home::versions`.

**Cost.** None.
