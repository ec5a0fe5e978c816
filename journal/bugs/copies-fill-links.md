---
status: open
kind: slow
summary: On links of 2 MiB/s or less, sections on a busy line can take over 2 s while a returning node takes its copies.
workaround: Use wider links, or calls or adds on busy lines.
tests: [`so_they_do_if_the_copies_fill_the_links`](../../testing/sim/tests/suite/restaged.rs)
---
# copies-fill-links: sections take over 2 s while a node's copies fill narrow links (open)

**Found by.** A model staging [slow-in-full-memory](slow-in-full-memory.md) in the simulator.

**How it shows.** One node of three returns with an empty disk, and takes copies beside four threads on two busy lines. Their sections take up to 0.4 s before that.

| each node's link | data | slowest section |
|---|---|---|
| 100 MiB/s | 16 MiB | 0.34 s |
| 8 MiB/s | 16 MiB | 0.61 s |
| 4 MiB/s | 16 MiB | 1.2 s |
| 2 MiB/s | 16 MiB | 2.3 s |
| 2 MiB/s | none | 0.34 s |

**Cause.** The delay goes with the time that a link needs for a part of a copy, so sections most likely queue behind those parts. That was not traced. It does not explain the real runs, which had no narrow link.

**Why it is open.** No fix was tried.

**Test.** `restaged::so_they_do_if_the_copies_fill_the_links` is expected to fail.
