---
status: fixed
---
# A group waits for a dead member

**How it showed.** After a restart of most of a group, it waits for a member that is dead, or for the operator. Three machines with one dead could not give the operator's word at all, and `status` named no command that worked.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H8.

**Cause.** The wait is needed: the survivors cannot tell it from [two old disks](two-old-disks.md). Only the way out was missing.

**Fix.** `status` names the nodes, and the line that ends the wait: `holdfast give-up --accept-loss` where the others are enough, and a start of the node where they are not.

**Test.** `absentees::with_one_node_dead_a_restart_waits_for_it_or_for_the_word`, `give_up.rs` among the tests of the commands, and chaos's `dead-and-restart`.

**Cost.** None beyond the wait.
