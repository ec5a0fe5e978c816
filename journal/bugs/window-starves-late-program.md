---
status: open
kind: slow
summary: The sections of a program whose every trip takes 240 ms longer wait up to 2.8 s for their turn, with 625 threads and idle homes.
workaround: Use fewer threads on that machine.
tests: [`a_late_program_with_many_threads_gives_each_its_turn_in_time`](../../testing/sim/tests/suite/tail.rs)
---
# window-starves-late-program: a late program's window takes its own delay for a queue (open)

**Found by.** A model, in [its study of the slow sections on 64 machines](../runs/tail-on-fleet.md).

**How it shows.** On a slow machine, first reads took 2.2 s at the median, while retries, which need no turn, took 0.4 s.

**Cause.** The window halves for each 33 ms by which trips exceed the shortest ever. Waiting made up for that only in proportion.

**What was fixed.** The window now doubles for each 250 ms that sections wait for their turn, up to 2 s. That took the test from 8.2 s to 2.8 s, and it fails above 3.5 s.

**Why it is open.** The wait itself must reach about a second before it has undone the halvings. No further fix has been tried.
