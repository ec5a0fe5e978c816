---
status: open
kind: slow
summary: A slow section on a busy line holds up the others for as long as it takes. So does one that is slow to send, and after a minute one whose program limps.
workaround: Set a cap on its claims.
tests: [`a_slow_section_holds_up_the_others_for_less_than_the_bound`](../../testing/sim/tests/suite/open.rs), [`so_does_one_that_is_slow_to_send`](../../testing/sim/tests/suite/open.rs), [`and_one_whose_program_limps`](../../testing/sim/tests/suite/open.rs)
---
# slow-body-holds-others: a slow section holds up the others for as long as it takes (open)

**How it shows.** A section whose body takes 3 s, on a busy line, makes the others on that line wait for 3 s. So does one that takes that long to send, or a [starved one](limping-program-starves.md) in a program that limps.
A load that retries counts as one. In [five recorded runs](../../bench/results/checks/2027-01-10-outside.md#the-slow-reports), 13 sections and calls took 2.0 to 2.9 s on queues that such loads also used.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T20.

**Cause.** Its claims last twice as long after each lapse, so that it commits in the end.

**Why it is open.** The two promises conflict: the section can commit only if nobody else writes its lines meanwhile. Say that it reads the line, and commits 3 s later. A section that begins just after that read, and writes the line, either commits before it, and so fails it, or waits for 3 s. With such a section in every try, one of the two promises breaks, whatever the design. A program can choose the other promise, by a cap on its claims.

**Test.** `open::a_slow_section_holds_up_the_others_for_less_than_the_bound`, `so_does_one_that_is_slow_to_send` and `and_one_whose_program_limps`. They are expected to fail.
In the last two no body is slow, so they are within P6's assumptions.
