# short-waits-pile-up: a watch whose wait has timed out is never withdrawn (open)

**How it shows.** Idle threads call `hf_wait_for_change` in a loop, with a short time so that they can look at a flag. It takes no fault, and nothing changes on the watched pages. No wrong answer was seen.

- Eight threads have each read a word on 2,000 pages, and wait 10 ms at a time. The homes change leaders, and the nodes grow from 40 to 110 MiB. Another program falls from 590 commits in 10 s to between 24 and 30. A small section of the waiters' program takes 15 to 18 s and ends in `HF_UNKNOWN`. That was so in 3 runs of 3, and not with 200 pages.
- One thread has read 20,000 pages, and waits 20 ms at a time for 10 s, on 8 Mbit/s. Its program gets `HF_UNAVAILABLE` for over 60 s after the last wait has returned, in 2 runs of 2. Before [large watches were paced](bug-fenced-by-own-questions.md) it was fenced instead, and was back after 24 s.

With one call for the same 10 s there was no election, and the slowest section took 0.04 s. The machine was crowded, at a load of 40 to 90.

**Found by.** A tester of the nodes, on real processes, while attacking the fix for fenced-by-own-questions. It is older than that fix.

**Cause.** Each call sends a new `Watch` with the whole list, under a new id (`wait_for_change` in `attempt/confirming.rs`). When its time is up the round is dropped, and nothing else is.
The leader keeps the watch for `MAX_WATCH`, which is 1 s, with an entry for each page, and then checks all its lines once more (`leader/reads.rs`).
A copy that is still in the program's `Backlog` is still sent, since `has_copy_of` knows only repeats under the same id. The call returns by the clock, so nothing slows the sender. Unlike in [overload](bug-overload.md), a shorter timeout makes it worse.

**Proposed fix.** Keep a try's watch across its calls, while its reads are unchanged and the watch is under `MAX_WATCH` old. Drop from the backlog the questions of a round that has ended.

**Why it is open.** It was found too late to test a fix, and none was tried. Until then, wait for a second or more at a time, or watch few pages.

**Test.** `starved::many_short_waits_cost_the_homes_about_as_much_as_a_long_one`, in the simulator. It is expected to fail. It counts the pages that are listed to the homes in fifty waits of 10 ms, and in one of 500 ms: 100,000 against 2,000. So it shows the cause. It does not stage the elections, or the backlog on a narrow link.
