---
status: fixed
---
# A log whose end was overwritten passed for an old disk

This is the bug that the case [blank-end](blank-end.md) shows. Its cause, fix, test and cost are there.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L18.
