---
status: fixed
---
# fenced-by-own-questions: a long list of reads on a narrow link got its program fenced

**How it showed.** A section has read a line on each of 20,000 pages, and its link carries 100 KB/s. It then waits for a change, or has to confirm those reads. Its program was fenced, with no fault anywhere.

**Found by.** A model that tested the clients, by reading. It then showed in the simulator.

**Cause.** Only prepares and calls [went in pieces](fenced-by-own-write.md). A `Confirm` or a `Watch` lists every page, and was handed over whole, and again with each repeat. The beats queued behind those.

**Fix.** Such a question counts as bulk, at 16 bytes for each page. A repeat is dropped while a copy still waits in the backlog, or the copies would pile up there instead.

**Test.** In the simulator's `starved.rs`: `a_large_confirmation_does_not_get_its_own_program_fenced` and `a_large_watch_does_not_get_its_own_program_fenced`.

**Cost.** Questions about 256 pages or more are paced once a program's bulk passes 128 KiB in a second, and take a few more round trips from a cold window. That was not measured. The list of extents in a `Read` is still not paced.
