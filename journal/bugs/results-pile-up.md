---
status: fixed
---
# results-pile-up: short jobs that made calls killed the nodes

**How it showed.** Jobs fetched 64 KiB by each call, and returned from `main` without detaching. After some dozens of them the nodes ran out of memory, with 4 KiB of data, and again at their next start.

**Found by.** The review of `b30b8ef7`, as the case `results-pile-up`. The project's earlier records had a form of it (H9).

**Cause.** A witness keeps a call's result until the caller acknowledges it, and for good if it never does. A caller acknowledged only every 250 ms or 256 calls, so each job left up to 16 MiB. Nothing bounded the sum.

**Fix.** A caller acknowledges as soon as its results come to 32 KiB. A home whose unacknowledged results have filled its share declines new calls, which then run in their callers and leave no result. No result is dropped, so a program that was cut off still gets its answer.

**Test.** `calls::leftovers::a_program_that_exits_without_a_word_leaves_no_large_results` and `results_that_nobody_fetches_are_bounded_and_none_is_dropped`, in the simulator's suite. Each fails without its half of the fix.

**Cost.** One more message for each 32 KiB of results. The share is the node's budget or a sixteenth of its memory for data, whichever is less, divided among its replicas. Once programs that died have filled it, calls at that home run at the speed of sections until its nodes get more memory.
