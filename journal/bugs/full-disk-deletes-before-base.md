---
status: fixed
---
# A full disk deleted what a base replaced before the base was safe

**How it showed.** In storage's history 2422212, behind an excuse in the generator. A base then went bad in the last frame, and the replica's acknowledged entries were gone without a trace.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L21.

**Cause.** A base counted only with a second frame behind it. On a full disk the old files went first, to make room for that frame.

**Fix.** A base counts once it is in [the end record](last-frame.md), whose room is taken before the frame is written. The keeper hears of the base only then. The excuse is gone.

**Test.** In storage, `ends::a_base_on_a_full_disk_that_goes_bad_has_not_cost_what_it_replaces`.

**Cost.** On a disk with no room at all, a frame waits if its catalogue has outgrown the slots. They are kept 256 bytes ahead of need.
