---
status: fixed
---
# wide-reader-never-commits: a contended section that reads 200,000 pages did not commit

**How it showed.** With no fault, such a section had not committed after 140 s.

**Found by.** The review of `b30b8ef7`, which saw it but wrote no case.

**Cause.** Its retry claims every page that it reads. At each tick its home walked all claims, to find the turns that had run out, and then looked at each page's line for a read that could go on. Each renewal walked them twice more. So the more it had read, the slower the home answered, and its claims lapsed before it was through.

**Fix.** The home keeps the set of pages that have a turn or a waiter, and a tick visits only those. A holder remembers when it got its first claim. The commit itself was [too wide for one step](wide-try-stalls-node.md).

**Test.** `claims::tests::a_tick_visits_only_the_pages_where_somebody_waits` counts the pages that are visited. On real processes, such a section now commits in 1 to 6 s beside one that writes its counter a hundred times a second. That program is our own, and was not run before the fix.

**Cost.** One insertion into a set for each read that waits. A prepare still releases all its section's claims in one round, which [can cost an election](large-entry-stalls-node.md).
