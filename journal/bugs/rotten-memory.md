---
status: fixed
---
# A bit that flipped in a leader's memory was served

**How it showed.** In the case `rotten-memory` one bit of a page flips in the leader's memory. Reads returned it, though two replicas and three disks were right.

**Found by.** The review of `b30b8ef7`, as the case `rotten-memory`. The project's earlier records had a form of it (A4).

**Cause.** Pages had checksums only on disk. The comparison of replicas takes 17 minutes for each GiB.

**Fix.** Each KiB of a page has a checksum beside it. Reads, streams and the comparison check it, and so does a write that leaves some of that KiB, whose new checksum would otherwise vouch for the bad bit. A node that finds a mismatch stops with a message. That is simpler than giving the replica up, and keeps its disk, which is right.

**Test.** `a_bit_that_flips_in_memory_is_neither_served_nor_copied_nor_summed_anew` in the server.

**Cost.** 16 bytes for each page. A read hashes each KiB that it touches, and a small write hashes it twice. One flipped bit stops the whole node, until it is started again.
