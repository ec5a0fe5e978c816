---
status: fixed
---
# draft-dropped-for-less: a damaged replica traded what it had salvaged for an empty state

**How it showed.** A second reading of the fix for [repair-memory](repair-memory.md). A node that was short of memory dropped its draft to fetch a peer's state, and that peer was cut off. It then fetched the state of a third node, whose disk was new, and kept that. Its files were unharmed, but it had no page to lend or to show in `status` until somebody restarted it.

**Found by.** A second reader of the fix for repair-memory, in the simulator.

**Cause.** Any state was taken to be better than no draft, also where the draft had only been dropped. So the node never came to read its disk again.

**Fix.** A dropped draft gives way only to a later state, as it would have in memory. If none is offered, the node starts again.

**Test.** `starts::a_draft_that_was_dropped_for_a_state_that_never_came_is_read_again`, in the simulator's `bounds`. Without the fix the replica stays empty.

**Cost.** None.
