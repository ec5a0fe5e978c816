---
status: fixed
---
# run-keeps-stale-handles: new collections had no serials in an old folder

**Found by.** A model, in its check of the documented limits of 0.4.0.

**How it showed.** `holdfast run` went on in a folder of 0.3.0. A program of 0.4.0 made and destroyed an array there, and its stale handle then overwrote the next block.

**Cause.** The folder stayed at level 2 until somebody finished its upgrade, and nothing said so. At that level the library made collections as 0.3.0 did.

**The fix.** The folder goes to level 3 when it is opened, and the library [can no longer make a collection without a serial](../decisions/fourth-level.md).
Handles that 0.3.0 itself left stale are [another bug](old-handle-reused-early.md).

**Test.** The case `run-keeps-stale-handles`.

**Cost.** Programs of 0.3.0 can no longer use such a folder.
