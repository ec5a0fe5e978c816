---
status: fixed
---
# Unreadable ends on two disks left a group lost

This is the bug that the case [bad-block-ahead](bad-block-ahead.md) shows. Its cause, fix, test and cost are there.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H4.
