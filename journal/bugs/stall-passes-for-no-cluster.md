---
status: fixed
---
# stall-passes-for-no-cluster: a command gave up after one second of silence

**How it showed.** Four tests of the commands failed within half a minute, each with "none of the cluster's nodes answered". The nodes ran. The machine was so overloaded that starting a process took half a second.

**Found by.** A run of `make test` beside other work.

**Cause.** From the logs: a survey waits for one second, handshakes included, and counts the time for which its own thread stood still. One survey that nobody answered ended the command, also a `restore`.

**Fix.** If no node answers and some are silent, it asks twice more. A first form did so only if all were silent, so one dead node's refusal undid it. The four tests are unchanged. A machine that stalls for three seconds still ends a command, and so does a shorter stall while a dead node refuses its connection.

**Test.** `a_cluster_that_is_wholly_silent_is_asked_again` and `so_is_one_that_is_silent_but_for_a_dead_node`, among the tests of the commands. Each fails without the fix.

**Cost.** A command that is cut off from all nodes says so after 3 s, in place of 1.
