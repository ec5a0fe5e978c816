# slow-link-never-commits: a program with round trips of over 2 s commits nothing (open)

**How it shows.** Its sections fail, however often they are retried. Nothing of them appears.

**Cause.** A home accepts only a prepare that proves that its program was alive 2 s ago. That is how a dead program's section is ruled out within 5 s.

**Why it is open.** A home cannot tell such a program from one that has died since it sent the prepare, so the two promises conflict.

**Test.** `open::a_program_whose_round_trips_take_over_two_seconds_commits`. It is expected to fail.
