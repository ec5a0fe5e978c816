---
status: fixed
---
# prefetch-overtakes-fetch: two executors' calls waited for each other for ever

**How it showed.** In a simulated storm with two builds' executors, a call had not ended 30 s after all had healed. One executor gave two lines back and fetched them again, thousands of times.

**Found by.** A storm of the simulator.

**Cause.** The other executor's call waited for most of that page, which it gets all at once or not at all. The first executor answered each recall, and in the same message asked for the two lines again, in case a call would need them.
The home sent lines ahead unless they were held or claimed, and a fetch that waits does neither. The first executor's own call rightly waited behind the older fetch.

**Fix.** A line that another executor's call waits for is not sent ahead.

**Test.** `a_line_that_a_call_waits_for_is_not_sent_ahead_to_another_executor`, in the server's `executors`.

**Cost.** None.
