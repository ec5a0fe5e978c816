---
status: fixed
---
# idle-readers-block: open readers kept a program's other sections waiting

**How it showed.** 625 threads each read 128 KiB, and kept their sections open. On an idle cluster, a write of one word then failed as "overloaded".

**Found by.** A model testing the core's transactions.

**Cause.** A large reader's turn outlasted its answer, until it lapsed after 100 ms. The window had shrunk to four, and grew only as tries ended.

**Fix.** A reader's turn ends with its answer. While nothing queues, the window also grows by turns that end before their tries, which also helps writers that think.
Counting those turns always was tried first. A starved program then held the others up for 2.7 s in `so_does_one_that_waits_longer_for_its_core`.

**Test.** `readers_that_stay_open_after_a_large_read_keep_nobody_waiting`.

**Cost.** The window no longer counts a reader during its later reads.
