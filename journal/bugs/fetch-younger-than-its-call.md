---
status: fixed
---
# fetch-younger-than-its-call: a call and the sections that wait for it wait for each other

**How it showed.** With no fault, a line that calls and plain sections share stood idle for 0.2, 0.4, 0.8 s and more, and calls took over 2 s. Every answer was right.

**Found by.** The check of the promises, on real processes, had a miss of the 2 s whose likely cause this is. The cause was staged in the simulator.

**Cause.** A call keeps the lines that it has gathered from younger sections. That is safe only if its next fetch is as old as the call, and so waits behind none of them. In two cases it was younger:

- After a batch has lost, the executor asks for the line that the refusal named, with a new age. A call that then missed the line urged the fetch only if a younger *call* had asked for it, and none had.
- A line with an undecided add is fetched later, with the age of the call that missed it first. An older call that missed it meanwhile did not change that.

So a section that read the kept line and the missing one at once stood in line before the fetch, and waited for the call. Only the call's counting as stuck ended that, and the time for it doubles each time. Whenever the next batch lost too, it all began again.

**Fix.** In both cases the fetch takes the age of the oldest call that misses the line, as the documents already said (`Supply::urge`).

**Test.** `calls::circles::a_call_whose_batch_has_lost_does_not_wait_behind_the_sections_that_wait_for_it` and `calls::circles::nor_does_one_that_needs_a_line_which_a_batch_has_added_to`. Both fail without the fix.

**Cost.** One more order in the executor's session after a lost batch. No format changes.
