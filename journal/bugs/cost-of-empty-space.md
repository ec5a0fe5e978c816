---
status: fixed
---
# cost-of-empty-space: time and memory grew with an arena's size, or the number of holes

**How it showed.** Small programs aborted as they swept a dead loader's sparse 1.5 TiB (`sweep-aborts-others`). A walk of three blocks hung beside such a load (`walk-reads-arena`).
An allocation of 40 KiB timed out above 3 GiB of smaller holes (`holes-time-out`).

**Found by.** A model testing the library.

**Cause.** The sweep made a range for each run of the arena. The walk skipped to the end of the last block that it had found, which lay inside the arena. The search opened each partly used run, in a round trip of its own.

**Fix.** The arena's middle is one range, and a loader visits only the runs that it has used. The walk skips to the greatest end.
After 48 runs or bands, a peek takes the other partly used ones for full. If it then finds nothing, the exact search fetches 128 at a time, with the timeout for each fetch.

**Tests.** The heap's `holes_that_are_too_small_cost_no_round_trip_each`, `a_walk_skips_an_arena_that_has_entries_inside` and `the_entries_of_an_arena_are_found_without_a_look_at_each_run`.

**Cost.** A hole behind many smaller ones is used only once no wholly free stretch is left. To prove that none fits still reads the entries of all.
