# late-fenced-write: a prepare is accepted just after its fence (partly open)

**How it showed.** A program left with a prepare on its way, and was fenced at once. For 2 s, a home that had not heard of that accepted the prepare.
The same happened to a live program whose beats were lost while its stamps got through.

**Cause.** The news of a fence takes time to reach a home. Until then the home goes by the prepare's age and its lease. That orders the write before the fence, but does not reject it.

**Fix, for a program that leaves.** One that has a commit or a call on its way no longer tells the root. It is fenced after 3 s of silence, like one that crashed, and by then every home refuses the prepare for its age.

**Fix, for a live program.** The root's answer to a beat now says which beat it answers, unless the root has already decided on the fence. A program sends a prepare, or speaks up for a late one,
only within 1 s of sending a beat that was answered so (`Stamper::may_fence_be_near`). A home accepts the prepare for 2 s more, and the fence comes no sooner than 3 s after that beat.

A first plan was to have the root wait 3 s more before it tells of a fence, which would break P3's 5 s. But the two waits can be the same 3 s. No fence comes later than it did.

**Still open.** In these cases a home that has not heard of the fence applies the write, unless a try that began after the fence has looked at that home.

- *The home's clock stands still,* so it takes any prepare for young. No fix exists. To a home that is cut off from the root, this run is the same as one in which no time has passed and the program lives,
  and there P5 makes it accept. To have it ask the root first only moves the gap: its machine may be suspended just after the answer. The root could hold the fence back until every home has heard, but then one home that is cut off would block all fences, against P3.
- *The prepare is a copy's,* and the original leaves, or the root finds the copies out. Those fences come at once, so the prepare has up to 2 s left. The cure is to put every such fence off by 3 s, and so also
  each orderly exit, and each copy's new epoch. That was not built.

The sum of 1 s and 2 s has no slack, so by reasoning these are left too. None was staged.

- A `fence_ms` below 3,000, or clocks that run at different rates.
- A batch whose caller has died: a home other than its witness accepts it for 4 s, which is 1 s past the caller's fence.
- A beat that ends a long silence, if the root's leader fails before it has logged that, or if a cell's relay answers it while the fence is being logged. A relay that has stalled for nearly 3 s can also answer a beat with an earlier pulse.

**Test.** `fences::a_program_that_leaves_in_mid_commit_is_not_fenced_while_its_prepare_can_be_accepted`, `a_live_programs_prepare_is_refused_from_the_moment_of_its_fence` and `a_beat_that_comes_too_late_to_stop_the_fence_lets_no_prepare_out`.
For the rest, `fences::a_prepare_is_refused_from_the_moment_of_its_fence` (the home's clock) and `nor_is_it_just_after` (a copy) are expected to fail.

**Cost.** A program that detaches in mid-commit, or after an `HF_UNKNOWN`, stays in `status` for 3 s more. Wire version 37: a few more bytes in the answer to a beat.
After a second without such an answer, as after a long failover, commits wait for one more round trip to the root. A program whose round trip to the root takes over 0.9 s is held up, where the limit was 1 s.
