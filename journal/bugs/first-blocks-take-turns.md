---
status: open
kind: slow
summary: Hundreds of programs that each allocate their first block of over 32 KiB or so at the same moment take turns, a commit each. Smaller blocks meet too, if there are far more programs than homes. Among 250 programs on 250 machines, one allocation took 52 s.
workaround: Let one program allocate for all, or spread their starts.
tests: [`the_first_large_blocks_of_many_processes_are_allocated_side_by_side`](../../crates/holdfast/src/heap/tests/costs.rs)
---
# first-blocks-take-turns: programs that first allocate at the same moment wait for each other (open)

**How it shows.** On [a thousand nodes](../runs/thousand.md), the benchmark's 250 programs each stored a block at the same moment. One took 52 s, where a commit took about 0.2 s. Nothing was lost.

**Cause.** That run was not traced. On plain memory, 250 new processes began a try each, all open at once, and the losers began again together. These are the last one's tries, in one run each, in a space of 128 GiB:

| bytes | 12 homes | 250 homes |
|---|---|---|
| 64 | 4 | 2 |
| 1,280 | 33 | 4 |
| 8,000 | 32 | 4 |
| 24,000 | 26 | 6 |
| 40,000 | **250** | not run to its end |
| 100,000 | **250** | not run |

A block that is too large for a patch goes in the lowest gap. A process [spreads over other districts](../decisions/contention.md#large-blocks) only once it has found that gap taken, so new ones all queue at one turnstile.
250 turns of 0.2 s would explain the 52 s. But the sizes of that run's blocks were not recorded, and they may have been smaller.

**Why it is open.** A process that spread from its first block on would break up the free space of a heap that nobody competes for. Letting one that has lost or waited at the turnstile move on is untried.

**Test.** 32 new processes should need at most eight tries for a block of 40,000 bytes each. They need 32.
