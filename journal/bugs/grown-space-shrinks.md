---
status: fixed
---
# grown-space-shrinks: a lane of an earlier timeline put the old size back

**Found by.** A model, in its check of a record of 0.4.0 against the promises.

**How it showed.** A program with several lanes was cut off while the nodes restarted and the space grew. Afterwards its size fell back up to ten times a second, until its last lane had heard the root. Sections were told that live blocks lay outside the space, and a walk of the heap left some out.

**Cause.** All lanes share the size, and each offers its view at every beat. An older view was ignored only within one timeline, so that of an earlier timeline counted as news.

**The fix.** A beat no longer changes the timeline that the size follows. A lane does that once, as it enters a timeline, and only if that has a later version or the root has spoken in it.
A size for each try was not built: a pointer can pass between lanes, so the bound must be the process's.

**Test.** `a_lane_that_has_missed_a_restart_and_a_growth_does_not_shrink_the_space`, and its twin for going back.

**Cost.** None.
