---
status: open
kind: slow
summary: With cells whose nodes can afford a packet only every 4 ms, a section on busy lines can take just over 2 s while its homes change leaders.
workaround: Spread the work over more lines, or do without cells.
tests: [`a_section_in_slow_cells_keeps_the_bound_while_its_homes_change_leaders`](../../testing/sim/tests/suite/seeds.rs)
---
# busy-lines-in-slow-cells: a section's waits add up to over 2 s (open)

**How it shows.** Seed 730701230 of `--cells --replaced`, one of [30,000](../../bench/results/checks/2027-01-10-seeds.md), had a section of 2.06 s. It took four tries, with waits of up to 0.5 s for its lines.
Meanwhile a disk was full for 0.2 s, and its homes changed leaders. No answer was wrong.

**Cause.** No single wait explains it. It resembles [calls-through-slow-cells](calls-through-slow-cells.md), but has no calls. No fix was tried.
