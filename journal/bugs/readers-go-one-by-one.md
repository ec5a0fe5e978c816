---
status: fixed
---
# readers-go-one-by-one: calls that allocated waited for a minute at a line that nobody wrote

**How it showed.** `bench/distant --workload queues --calls` on a machine that was short of cores. Thousands of calls waited in their callers for a few lines of the heap's metadata at one home, which let about 40 a second through.

**Found by.** Benchmark runs. We first blamed the executor's decline of calls that wait for room in the heap. That was wrong: counters showed no decline at all, and the offsets in the slow log were those of the heap's *marks*, which every allocation reads and only large blocks write.

**Cause.** An executor held the marks, so allocations in callers queued for their recall. By the time that one got its turn, its other reads were stale, and its prepare was refused. The home took any refused prepare for a writer of the line, and so let the next reader through alone.
That one had waited longer still, and each retry joined the line again.

**Fix.** A refused prepare counts as a writer only of the lines that it would have changed. And an executor gives up its hold on the marks as soon as it has them.

**Test.** `calls::neighbours::allocations_that_have_queued_for_a_line_which_they_only_read_do_not_go_one_by_one`, where the last of 500 took 9.6 s, and `an_allocation_does_not_wait_for_an_executor_that_has_read_the_marks`.
