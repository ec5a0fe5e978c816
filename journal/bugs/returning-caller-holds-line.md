---
status: open
kind: slow
summary: A program with hundreds of calls about one busy line comes back from a cut that got it fenced. Those calls may then run as sections, and all other programs' calls about that line wait until they are through: over 2 s for 200 of them.
workaround: Start such a program again, or give each program fewer calling threads.
tests: [`a_call_that_has_outlived_no_executor_is_not_declined_after_its_caller_was_cut_off`](../../testing/sim/tests/suite/calls/traps.rs)
---
# returning-caller-holds-line: a fenced program's calls come back as sections (open)

**How it showed.** Four programs had 1,000 calling threads each, on four lines. One was cut off for 6 s. When it was back, about 200 of its calls on each of two lines ran in their own threads, at about 100 a second.
The executor got no turn at those lines meanwhile, and other programs' calls took 2.3 s, or 2.8 s when a node was cut off too. It came after two cuts of five. No answer was wrong.

**Found by.** The scenario `crowd` of [the check of the promises](../../testing/audit/promises/README.md).

**Cause.** The program's link to a witness can come back before it hears from the root that it is fenced. The witness answers `Withdrawn`, and `send_call` sends the call again at once, under the same fenced epoch.
Each such answer [counts as a lost executor](crash-kills-executors.md), since one may have died of the call unnoticed. In the simulator that came to 174 in 300 ms. At two the call is declined, and its sections are older than every call in the executor.

**Not tried.** The caller could wait for its next epoch when a witness withdraws a call unasked, or the witness could say that it never handed the call out.
