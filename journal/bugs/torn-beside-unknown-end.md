---
status: fixed
---
# A torn frame beside an unknown end left a group lost

This is the bug that the case [torn-beside-damage](torn-beside-damage.md) shows. Its cause, fix, test and cost are there.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H1.
