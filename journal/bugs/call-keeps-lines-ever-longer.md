---
status: fixed
---
# call-keeps-lines-ever-longer: a slow call held up sections for seconds

**How it showed.** By reading, and then staged: a call's misses each took twice as long as the one before. A younger section then waited over 2 s for a line that the call had gathered, and that was not locked.

**Found by.** Not recorded. It was found by reading.

**Cause.** A call keeps its lines from younger sections for 0.2 s without getting on. That doubled whenever it proved too short, with no limit.

**Fix.** That time goes up to a second. At first the call was then declined, and [that made others late](../decisions/calls-on-linked-data.md).

**Test.** `calls::gathering::a_call_whose_misses_get_ever_slower_does_not_keep_its_lines_ever_longer`.

**Cost.** A call whose every miss takes over a second can lose its lines at each step. It then ends in its caller, after two timeouts.
