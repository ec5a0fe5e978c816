# lossy-program: a program that loses packets misses the bound (open)

**How it shows.** A program that loses a fifth of its packets takes over 2 s for sections on a busy line. Without BBR it has taken 7 s.

**Cause.** Each loss costs a repeat, no hand-over moves a program, and one that limps yields to the others.

**Why it is open.** No fix has been tried in this round. [Earlier ones](lost-packets.md) made it rarer.

**Test.** `open::a_program_that_loses_a_fifth_of_its_packets_keeps_the_bound`. It is expected to fail.
