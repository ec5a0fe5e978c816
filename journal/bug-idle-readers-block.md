# idle-readers-block: open readers kept a program's other sections waiting

**How it showed.** 625 threads each read 128 KiB, and kept their sections open. On an idle cluster, a write of one word then failed as "overloaded".

**Found by.** A model testing the core's transactions.

**Cause.** A large reader's turn outlasted its answer, until it lapsed after 100 ms. The window had shrunk to four, and grew only as tries ended.

**Fix.** A reader's turn ends with its answer. The window adapts as turns end, however they do, which also helps writers that think.

**Test.** `readers_that_stay_open_after_a_large_read_keep_nobody_waiting`.

**Cost.** The window no longer counts a reader during its later reads.
