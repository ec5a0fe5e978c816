---
status: fixed
---
# A live majority was blocked

**How it showed.** A node was paused for ten seconds. A second after it woke, another died. Two of three had been up at every moment, and the home waited for the operator. This is also `dismissed-makes-no-majority`.

**Found by.** The review of `b30b8ef7`, as the case `dismissed-majority`. The project's earlier records had a form of it (H7).

**Cause.** The paused node had been dismissed. It counted again only after an entry that the other two had to commit, and after it had caught up.

**Fix.** Dismissal is removed, so a process that has not restarted counts as soon as it answers. See [two-old-disks](two-old-disks.md).

**Test.** `absentees::a_member_that_was_long_away_makes_up_the_quorum_unless_it_has_restarted`.

**Cost.** See [two-old-disks](two-old-disks.md).
