---
status: fixed
---
# An entry that was bad in every last frame was lost in silence

This is the bug that the case [last-frame](last-frame.md) shows. Its cause, fix, test and cost are there.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L16.
