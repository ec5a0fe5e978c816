---
status: open
kind: wrong
summary: If every node of a cluster that is still at level 2 is put back to a snapshot, a recent section of a program that stays attached can read parts of both pasts.
workaround: Finish the upgrade, or stop every program before you go back.
tests: [`go-back-with-warm-cache`](../../testing/cases/cases/go-back-with-warm-cache.py)
---
# recent-mixes-at-level-2: a recent moment can outlast going back

**How it showed.** The case read `[2, 2, 1, 1]` in one full run of the tests, and passed in two others.

**Cause.** Not traced. Level 2 [has no timelines](go-back-at-level-2.md), so a program takes a new moment only if it has noticed an outage. We suspect a restart that was too quick for that. No fix was tried.
