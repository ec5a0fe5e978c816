---
status: fixed
---
# give-up-for-a-later-member: status advised a command that could not end the wait

**How it showed.** Node 3 had replaced node 2, and was away. The first three came back with directories from before that, and rightly waited. `status` advised `holdfast give-up --id 3`, which answered "there is no node 3".

**Found by.** A second reader of the fixes to founding, on real processes.

**Cause.** `status` counted node 3 as a silent outsider, whom the operator may give up. But no log in reach had the root's last change of members, and no word makes such a log lead.

**Fix.** The root's replicas report that, and `status` then lists the silent nodes as needed. running.md names the other way out, a salvage.

**Test.** The end of `old_directories_do_not_go_on_without_a_node_that_was_added_since`, in `crates/cli/tests/commands/founding.rs`.

**Cost.** One more field in a replica's status.
