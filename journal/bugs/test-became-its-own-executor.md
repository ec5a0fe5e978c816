---
status: fixed
---
# A test waited for good once its own process had become the executor

**How it showed.** With the workers paused for 1.3 s, a test of `plain::call` waited a minute for a call to run in another process, and failed. A busy machine can do the same.

**Found by.** A second reader of the fixes to what programs link, who paused the tests' processes at random.

**Cause.** The test was wrong. When the workers' executor lapses, the test's own process may be asked to volunteer. It is the oldest, so it stays the executor while there are calls.

**Fix.** A run in the test's own executor thread counts, but only while that also runs the workers' calls.
In unseen.cpp such a run would show nothing. So there the process detaches and attaches anew, and goes on until its calls have begun in a worker.

**Test.** `no_block_reads_the_executors_variables` and `blocks_with_plain_pointers`, repeated with such pauses.

**Cost.** None.
