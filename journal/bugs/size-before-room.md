---
status: fixed
---
# size-before-room: a growing space showed its size before its room

**Found by.** The scenario `grow` of [the check of the promises](../../testing/audit/promises/README.md), which a model wrote, in one run of three.

**How it showed.** A program saw 32 GiB, of which under one was allocated, and was told that no free stretch of 1 GiB was left. The command had not yet ended, and the same allocation worked 0.4 s later.

**Cause.** [A growth has three stages](../decisions/growth.md#who-knows-the-size). A program may use the new addresses from the second, and allocate there from the third. `hf_space_bytes` follows the second.

**Fix.** An allocation that finds no room between those two stages fails its try with a conflict, so the section is run again. A procedure that runs in an executor still gets the refusal.

**Test.** The case [`size-before-room`](../../testing/cases/cases/size-before-room.py).

**Cost.** Such a section waits for the growth, which may take as long as a fence.
