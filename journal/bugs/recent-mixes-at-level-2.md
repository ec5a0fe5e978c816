---
status: fixed
---
# recent-mixes-at-level-2: a recent moment can outlast going back

**How it showed.** The case `go-back-with-warm-cache` read `[2, 2, 1, 1]` in one full run of the tests, and passed in two others.

**Cause.** Level 2 [has no timelines](go-back-at-level-2.md), so a program [gave up its recent moment](recent-goes-back.md) when the root answered a beat after an outage. But stamps and reads can be answered before that beat is.
That was found by reading, and fits the failure. Our first guess had been a restart too quick to be noticed.

**Fix.** At level 2 the moment is given up as soon as any link goes down, and again when it comes back. No answer of another past can come before that. At level 3 timelines decide, so it needs no such sign.

**Cost.** Until the upgrade is finished, a recent section needs the root once after each such break.

**Test.** A unit test staged the order. It went with the fix when [level 2 did](../decisions/fourth-level.md), and the case `go-back-with-warm-cache` still goes back to such a directory.
