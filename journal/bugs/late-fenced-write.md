---
status: limit
kind: clocks
summary: A commit that was called before its program's fence is applied after it, at a home that has not heard of the fence. It takes a home whose clock stood still, as a hypervisor can make it. No fix can exist.
workaround: Read in a new section after the fence. That is final.
tests: [`a_prepare_is_refused_from_the_moment_of_its_fence`](../../testing/sim/tests/suite/fences.rs)
---
# late-fenced-write: a prepare is accepted just after its fence (open where a home's clock stands still)

**How it showed.** For up to 2 s after a fence, a home that had not heard of it accepted the program's prepare. That happened when a program left, when only its beats were lost, and when it had copies.
These races were then staged too, and each let a prepare in: a dead caller's batch, a beat that the root's leader died without logging, a beat that a relay answered while the fence was being logged,
and a program whose clock stood still for under a second.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A8.

**Cause.** A home that cannot hear the root goes by the prepare's age, and allows 2 s. Nothing saw to it that a fence came later than that. A first fix let a program send prepares for a second after an answered beat.
But that second was measured by the program's clock, the answer was one node's word, and the sum of 1 s and 2 s left no slack. Fences of leavers and copies did not wait at all.

**Fix.** One rule for all of these, in [the document](../../crates/core/client/clients.md#how-soon). A stamp, which a majority of the root confirms, lists the epochs that may be fenced within 2.25 s.
A program echoes a home's reading only after a stamp that it asked for later has left it off that list, and the callers of its batch too. That needs no clock at the program, and a relay has no say in it.
Leavers and copies go on the list, and are fenced 2.25 s later. A home checks a prepare's age again as it votes. A cluster file with a `fence_ms` below 3,000 is refused.

Nodes and programs also read `CLOCK_MONOTONIC`, which stands still while a machine is suspended. They now read `CLOCK_BOOTTIME`, which does not.

**Still open, for a commit that was called before the fence.** ([A later one is refused](../decisions/stamp-at-commit.md).) No fix can exist. A hypervisor can stop all of a guest's clocks, or slow them by more than a tenth. The home then takes an old prepare for young, and applies the write, unless a try that began after the fence has looked there.
To a home that is cut off from the root, this run is the same as one in which no time has passed and the program lives, and there P5 makes it accept. To have it ask the root first only moves the gap: it may be stopped just after the answer.
So would a challenge to the program for every prepare, which was not built: whichever message lets the home accept, it may be stopped just before it handles that one.
The root could hold the fence back until every home has heard, but then one home that is cut off would block all fences, against P3.

**Test.** In `fences`: `nor_is_it_just_after` and `nor_when_copies_are_found_out` (copies), `a_beat_that_the_root_has_not_logged_lets_no_prepare_out`, `nor_does_one_that_a_relay_answers_while_the_fence_is_being_logged`,
`a_program_whose_clock_is_slow_sends_no_prepare_that_outlasts_its_fence`, `a_home_whose_clock_is_a_tenth_slower_accepts_no_prepare_after_its_fence` and `a_live_programs_prepare_is_refused_from_the_moment_of_its_fence`.
For batches, `calls::aftermath::nor_from_the_moment_of_its_callers_fence`. For the clock, `the_time_that_a_machine_was_suspended_counts` in the transport.
`fences::a_prepare_is_refused_from_the_moment_of_its_fence` stops the home's clock, and is expected to fail.

**Cost.**
- A program that leaves stays in `status` for 2.25 s, and a restore cannot begin until then. Its own exit does not wait.
- Copies that are found out commit nothing for 2.25 s, until they have epochs of their own.
- A commit waits for one more stamp if its program has not used that home for a second, if it is large, or if it was challenged.
- A program whose beats are held up for 0.75 s commits nothing until one gets through, where the limit was 1 s. Its calls are handed back.
- Wire version 38: a stamp has the list, which is usually empty.
