---
status: fixed
---
# cold-node-needs-its-note: a node with more data than memory did not start without its note

**Found by** a model that tested storage, as the case `cold-node-needs-its-note`.

**How it showed.** With `note` and `note.copy` both damaged, the node exited with "this node has too little memory", although it had run in that memory.

**Cause.** No page could be cold before level 3, and the start took the level from the note.

**Fix.** Level 2 is no longer spoken, so every start may leave pages cold.

**Test.** `a_node_with_more_data_than_memory_starts_without_its_note`.

**Cost.** None.
