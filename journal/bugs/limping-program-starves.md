---
status: open
kind: slow
summary: A program whose round trips take over 100 ms yields to all others, so its sections on a busy line can take a minute or more. [Large ones are slow](late-link-cold-windows.md) there even with no rival, and 16 MiB at 700 ms end in `HF_UNKNOWN`.
workaround: Mend its link.
tests: [`a_late_program_gets_a_busy_line_within_the_bound`](../../testing/sim/tests/suite/starved.rs)
---
# limping-program-starves: a program with a bad link might never get a busy line (open that it is slow)

**How it showed.** A program whose round trips took over 100 ms, be it only behind its own large section, lost on a busy line for minutes, or for good.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H16.

**Cause.** Such a program yields. It got longer claims only once for the sake of its link, and none beyond 500 ms. And where a round trip took over 400 ms every home seemed silent, so a try gave its claims up. Two homes could even take turns at seeming silent, and then no prepare was ever sent.

**Fix.** A large section no longer makes its own program limp: see [fenced-by-own-write](fenced-by-own-write.md). Its claims grow like those of a slow body.

For a program that really limps there is a last resort (`last_resort.rs`). A section that has been losing for a minute may claim whatever the delay, keeps its claims while it waits, and gets twice as long after each lapse.
A process's starved sections go oldest first, with eight bounds between two claims.
Where stamps take that long, a commit that waits keeps asking all its homes who leads.

**Test.** In the simulator's `starved.rs`: `a_large_section_on_a_narrow_link_gets_past_a_quick_one`, `a_late_program_that_needs_many_round_trips_gets_a_busy_line_in_the_end`, `so_does_one_whose_round_trips_take_over_half_a_second`
and `a_section_at_two_homes_commits_however_their_late_answers_fall`.
Such a section still misses the 2 s: `a_late_program_gets_a_busy_line_within_the_bound` is expected to fail.

**Cost.** It does not keep both promises, and nothing can: a section that reads a line and commits 3 s later does so only if nobody else has written that line for 3 s. So the others on its lines may now wait for over 2 s,
as in [slow-body-holds-others](slow-body-holds-others.md). Behind a program that limps, that takes a limp of over a minute, and is an eighth of the time at most for each such program. Behind a large section on a narrow link, it begins at once.
A cap on the program's claims chooses the other promise.
