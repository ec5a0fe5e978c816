---
status: open
kind: crashes
summary: A program whose round trips take over 1 s commits nothing.
workaround: Mend its link.
tests: [`a_program_whose_round_trips_take_over_two_seconds_commits`](../../testing/sim/tests/suite/open.rs)
---
# slow-link-never-commits: a program with round trips of over 1 s commits nothing (open)

**How it shows.** Its sections fail, however often they are retried. Nothing of them appears. In the simulator a section commits with round trips of 0.99 s, and not with 1.05 s. The limit had been given as 2 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H15.

**Cause.** A home accepts a prepare only within 2 s of the reading of its clock that the prepare echoes. In that time the reading must reach the program, a stamp must vouch for it, and the prepare must come back: two round trips.
A stamp, too, is good for 1 s only.

**What was tried.** With stamps good for 3 s, a round trip of 1.05 s still commits nothing. With echoes good for 6 s as well, 1.5 s does and 2.1 s does not. But then eight tests of fences fail, such as
`a_home_that_hears_from_nobody_accepts_no_prepare_of_a_program_that_is_long_gone` and `a_live_programs_prepare_is_refused_from_the_moment_of_its_fence`. That trades a refusal for a wrong answer, so it was undone.

**Why it is open.** Some limit must exist. To a home, a prepare that took 5 s to arrive is the same whether its program lives or died on sending it, and in the second case P3 forbids accepting it.
The limit could be higher than 1 s for a home that can ask the root about the program, since the root's answer is quick. That would be a second way to accept a prepare, with its own argument for P4. It was not built.

**Test.** `open::a_program_whose_round_trips_take_over_two_seconds_commits`. It is expected to fail.
