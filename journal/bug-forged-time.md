# A program that invents a time makes others read stale data

**This is open.**

**How it shows.** A program names a time that the root has not issued, but that is near enough to be believed. The home's next commits are later than the stamps, so read-only sections miss them until the home's next report, some 0.1 s.
A program that lies about a decision can likewise make half of its section commit.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A5.

**Cause.** A home follows the times, and carries out the decisions, that programs bring it.

**What was tried.** A coordinator was made to hold back each vote, read, outcome and call's result whose time lay beyond the last that it had from the root, and to ask for a stamp above that time first.
The root then leaps past an invented time before anybody is told of a commit there. The test below passed with that. It was not kept, for these reasons.

- It is not whole. Lines also reach a try through the cache, as extras, and through an executor, and those ways were not held back. So by reading, one try could still see a write that a later one misses. Holding them back was not tried.
- An open try could no longer read a line that had been written since its stamp while its program did not hear the root. Two of the 271 tests that were run demand that, both in `fences`.
- A coordinator cannot tell an invented time from another program's newer stamp. So under load nearly every commit, and every read of a busy line, would wait for the root with its locks or claims held. That was not measured.

**Left to try.** The root could give each stamp a check word, which every message that carries a time would carry too, so that a home follows no time that lacks one. That needs no round trip, and would stop a confused program, though not one that
[has the key](bug-one-key-no-roles.md) and means harm. It changes most messages, and was not built. Against a false decision nothing was tried: asking the other participants first doubles a commit's messages, and no rule keeps a holder of the cluster file from overwriting every byte.

**Test.** `a_plausible_time_that_was_never_issued_hides_no_commit` in the simulator, expected to fail.
