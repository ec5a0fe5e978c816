---
status: open
kind: slow
summary: A program that loses a fifth of its packets takes 2 to 7 s, and others wait behind its claims.
workaround: Use Linux 6.15 or later with BBR, and mend its link.
tests: [`a_program_that_loses_a_fifth_of_its_packets_keeps_the_bound`](../../testing/sim/tests/suite/open.rs)
---
# lossy-program: a program that loses packets misses the bound (open)

**How it shows.** A program that loses a fifth of its packets takes over 2 s for sections on a busy line. Without BBR it has taken 7 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T17.

**Cause.** Each loss stops its connection until the kernel repeats the packet, and no hand-over moves a program. Its sections then wait in line for each other. In the simulator, whose repeats take 50 ms and more, one thread alone
takes up to 0.79 s. Four on the same lines take 2.30 s, and 2.71 s beside four of a sound program's, which take 1.85 s.

**What was tried.** The guess was that such a program yields to the others as one that limps. With that switched off the figures are the same to the microsecond, so it is not the cause.

**Why it is open.** Whatever the coordinator repeats waits behind the lost packet, so only the transport can help. [What it does](../decisions/lost-packets.md) keeps the bound on real sockets where the kernel has BBR and quick repeats.
The simulator has neither. Without them it would take repeats of our own, over UDP, which were not built.

**Test.** `open::a_program_that_loses_a_fifth_of_its_packets_keeps_the_bound`. It is expected to fail.
