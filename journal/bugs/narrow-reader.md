---
status: fixed
---
# narrow-reader: large reads failed on a narrow link

**How it showed.** A program on a link of 12 Mbit/s read 4 MiB at a time, with no fault. From the second read on, they ran out of time.

**Found by.** The review of `b30b8ef7`, as the case `narrow-reader`.

**Cause.** It repeated its unanswered questions every 400 ms, while the answers were still on their way. The copies filled the link.

**Fix.** A question is not repeated while answers of a page or more keep arriving, to its own round or to an earlier one. Those are finite, so a question that was really lost is still repeated.

**Test.** `starved::large_reads_succeed_over_a_narrow_link`.

**Cost.** A lost question is repeated up to 400 ms after the last large answer ahead of it, not 400 ms after it was asked. A new leader is asked at once, as before.
