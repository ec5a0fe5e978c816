# false-conflicts: after a change of leader, sections on different lines of a page conflict (open)

**How it shows.** A try that is open across the change loses to a write to another line of the same page. Its retry commits.

**Cause.** Only the leader knows when each line was written. Its successor knows that for each page.

**Why it is open.** No fix has been tried in this round.

**Test.** `open::sections_on_different_lines_do_not_conflict_across_a_change_of_leader`. It is expected to fail.
