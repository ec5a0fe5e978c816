---
status: fixed
---
# A torn write beside a missing file left a group lost

**How it showed.** The power failed while one node wrote a section that was never confirmed. Another node then lacked its last segment. The group stayed `LOST`, with every confirmed write intact on two disks. This is also the row torn-beside-unknown-end.

**Found by.** The review of `b30b8ef7`, as the case `torn-beside-damage`. The project's earlier records had a form of it (H1).

**Cause.** The torn frame might have been a damaged one, and the missing file might have held anything. So the two might have committed an entry that no log had.

**Fix.** With [the end record](last-frame.md), a torn frame is known never to have been reported, and it is known what the missing file held.

**Test.** `disks::ends::a_torn_write_beside_a_missing_file_blocks_nothing`.

**Cost.** That of the end record.
