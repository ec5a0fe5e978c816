---
status: fixed
---
# calls-behind-a-miss: two calls that needed a locked line stopped all others

**How it showed.** A section in doubt at a lost home locked one line of home 0. Two calls read that line, once. All later calls about the same address timed out, though they never touched it.

**Found by.** The review of `b30b8ef7`, as the case `calls-behind-a-miss`.

**Cause.** When two calls about one address miss the same line, the executor lets the rest wait for that line without running them. This line never came.

**Fix.** They wait so for 0.2 s at most, from the first miss. Then each runs, and waits only if it needs the line itself (`Queue::release_bystanders`).

**Test.** `calls::lost_homes::calls_go_on_behind_two_that_need_a_locked_line`.

**Cost.** Behind a line that takes longer than that, each waiting call runs once in vain.
