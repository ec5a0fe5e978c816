---
status: fixed
---
# false-conflicts: after a change of leader, sections on different lines of a page conflicted

**How it showed.** A try that was open across the change lost to a write to another line of the same page. Its retry committed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O11.

**Cause.** Only the leader knew when each line was written. Its successor knew that for each page.

**Fix.** Every replica keeps the lines' times, [with the old versions](reader-loses-at-hand-over.md). One that has restarted or been copied [still lacks the earlier ones](versions-lost-at-restart.md).

**Test.** `versions::sections_on_different_lines_do_not_conflict_across_a_change_of_leader`, and `sections_on_the_same_line_still_conflict_across_a_change_of_leader` beside it.

**Cost.** See there.
