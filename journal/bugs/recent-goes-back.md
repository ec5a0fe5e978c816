---
status: fixed
---
# recent-goes-back: new recent sections kept a moment of a history that was given up

**Found by.** A model reading the fixes of [go-back-attached](go-back-attached.md), which had missed it. Release 0.2.0 has it too.

**How it showed.** A program stayed attached, with nothing open, while every node was put back to a snapshot. Its next recent sections read parts of both histories, for as long as their moment was young enough.
With a read-only key they timed out even after that, on a healthy cluster.

**Cause.** Recent sections share a moment, and take no stamp that could show that it is gone. And the shared stamp only rose, while a read-only key's stamps begin anew, so it stayed one that the root had not reached.

**Fix.** A moment is not shared any more once the root has answered a beat after the links to all its replicas were down, or after 3 s without an answer. That is no sure sign of going back, but unlike a snapshot a recent moment can be replaced at any time.
A new stamp also replaces the one that was shared before it was asked for, even if it is lower. Within one history it never is.

**What stays.** A recent section that begins before that answer is like any try that is open throughout. With cells a program has no links of its own to the root, so only the 3 s may show it.

**Cost.** After a restart of all nodes, or a cut from them, the next recent section takes a new moment, and so needs the root and its pages' homes. Until the root answers, cached pages are read as before.

**Tests.** `nor_does_a_recent_moment` and `a_lower_stamp_replaces_only_the_one_from_before_it_was_asked_for`.
