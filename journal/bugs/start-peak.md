---
status: fixed
---
# start-peak: nodes aborted at every start after one home had shrunk and another grown

**How it showed.** A program freed 330 MiB of one home and wrote as much to another. The power went, and no node could start again in the memory that it had run in.

**Found by.** The review of `b30b8ef7`, as the case `start-peak`.

**Cause.** A start loads the first home's old checkpoint beside the second's new pages. The node did ask for a new checkpoint, but gave the room away before that was written. It also sampled the sizes only at ticks, and so could miss a peak.

**Fix.** The page table keeps its own high-water mark. What a home has freed since its checkpoint began is withheld from the other homes, beyond a sixteenth of the limit: from their quotas, and from the claims that a follower takes. Such a write waits, and is not refused. The checkpoint that it waits for is written at full speed.

**Test.** `starts::room_that_a_home_has_freed_goes_to_another_only_once_a_start_would_not_need_it`, in the simulator's `bounds`.

**Cost.** Near the memory limit, a write that needs room which another home has just freed waits for one checkpoint of that home, on every voter that answers.
