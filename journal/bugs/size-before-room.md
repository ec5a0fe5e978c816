---
status: open
kind: slow
summary: While `holdfast grow` runs, `hf_space_bytes` rises before blocks may go into the new part. An allocation that needs it can get `HF_NO_SPACE` meanwhile, with a message that names the new size. Nothing is lost.
workaround: Wait until the command has ended, or run the section again a few seconds later.
tests: [`size-before-room`](../../testing/cases/cases/size-before-room.py)
---
# size-before-room: a growing space shows its size before its room (open)

**How it showed.** A program saw 32 GiB, of which under one was allocated, and was told that no free stretch of 1 GiB was left. The command had not yet ended, and the same allocation worked 0.4 s later.

**Found by.** The scenario `grow` of [the check of the promises](../../testing/audit/promises/README.md), in one run of three.

**Cause.** [A growth has three stages](../decisions/growth.md#who-knows-the-size). A program may use the new addresses from the second, and allocate there from the third. `hf_space_bytes` follows the second.

**Not tried.** An allocation that finds no room could wait while the two sizes differ.
