---
status: fixed
---
# short-waits-pile-up: a watch whose wait has timed out was never withdrawn

**How it showed.** Idle threads call `hf_wait_for_change` in a loop, with a short time so that they can look at a flag. It takes no fault, and nothing changes on the watched pages. No wrong answer was seen.

- Eight threads have each read a word on 2,000 pages, and wait 10 ms at a time. The homes change leaders, and the nodes grow from 40 to 110 MiB. Another program falls from 590 commits in 10 s to between 24 and 30. A small section of the waiters' program takes 15 to 18 s and ends in `HF_UNKNOWN`. That was so in 3 runs of 3, and not with 200 pages.
- One thread has read 20,000 pages, and waits 20 ms at a time for 10 s, on 8 Mbit/s. Its program gets `HF_UNAVAILABLE` for over 60 s after the last wait has returned, in 2 runs of 2. Before [large watches were paced](fenced-by-own-questions.md) it was fenced instead, and was back after 24 s.

With one call for the same 10 s there was no election, and the slowest section took 0.04 s. The machine was crowded, at a load of 40 to 90.

**Found by.** A model that tested the nodes, on real processes, while attacking the fix for fenced-by-own-questions. It is older than that fix.

**Cause.** Each call sent a new `Watch` with the whole list, under a new id. When its time was up the round was dropped, and nothing else was.
The leader keeps a watch for 1 s, with an entry for each page, and then checks all its lines once more. A copy in the program's `Backlog` was still sent.
The call returns by the clock, so nothing slowed the sender. And a wait that was shorter than its list's way to the home never saw a change.

**Fix.** The coordinator keeps a try's round of watches past its deadline, and goes on taking its answers (`questions/watches.rs`). The try's next wait takes it up, if the lines are the same.
If they are not, or the try ends, and the lists are long together, each is dropped from the backlog, and replaced at its home by an empty one under the same id. Homes already let a repeat replace a watch, so the protocol is as it was.

**What a tester found in it.** Length was judged home by home, so on 24 homes nothing was withdrawn. And a home that had answered was not asked again before all had, so a wait missed a change there:
for a second if a half-answered round was taken up after another home's failover, and for a whole outage in one long wait. That is [wait-blind-at-answered-home](wait-blind-at-answered-home.md).

**Test.** In the simulator's `starved`: `many_short_waits_cost_the_homes_about_as_much_as_a_long_one`, `short_waits_on_a_narrow_link_leave_nothing_for_the_next_section_to_wait_behind`,
`short_waits_see_a_change_although_their_list_takes_longer_to_arrive` and `a_try_that_ends_withdraws_its_long_lists`. `short_waits_see_a_change_through_faults` guards what the fix could have broken.

**Cost.** A try keeps its list until it ends. Each wait still builds that list and compares it, in the program. A lost watch is repeated after 1.5 s or so, as in a long wait, and no longer by the next call.
A loop that begins a new section for each wait still sends its list each time.
