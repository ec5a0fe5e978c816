---
status: fixed
---
# root-restart-keeps-chain: no whole copy after most of the root had restarted

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** Two of the root's three nodes restarted while its leader ran on. The guide promised a whole copy, and the next point had only the changes. It restored rightly.

**Cause.** The root draws a timeline only under a leader that has itself restarted.

**Fix.** The root's voters are [compared like any group's](../decisions/backup-pasts.md), which is what the guide said. The cost is that whole copy.

**Test.** `a_point_is_a_whole_copy_after_most_of_the_root_has_restarted_under_one_leader`.
