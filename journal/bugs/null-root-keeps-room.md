---
status: fixed
---
# null-root-keeps-room: each name that was ever set kept 512 bytes

**How it showed.** A program that sets a new name for each job, and removes it afterwards, filled the nodes' memory by 512 bytes a name or more, for good.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O12.

**Cause.** A lookup stops at a vacant place of [the trie](../decisions/heap.md#roots), so a place can never become vacant again. A name kept its place for good.

**Fix.** A new name takes the first place on its path whose root has been removed. It first looks for itself down to a vacant place, so no name has two places. A removed root reads just like one that was never set, so nobody can tell. The layout is the same.

The room goes to other names, and not back to the heap. A null root that has a type is not removed, since it [keeps that type](null-root-tag.md). `hf_root_set` with 0 removes both.

**Test.** `names_that_are_removed_leave_their_room_to_others`, in the heap's `costs.rs`. `a_root_that_is_set_again_while_another_name_takes_its_place_is_not_lost` and `so_they_do_while_names_come_and_go` guard the reuse.

**Cost.** No round trip more. A section that creates a name now conflicts with one that sets a root on that name's path. A lookup in a writing section conflicts with the reuse of a place that it passes.
