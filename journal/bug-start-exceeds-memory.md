# start-exceeds-memory: a node loaded more than its memory limit

**How it showed.** A node that was started with less memory than its data needs aborted, or was killed, with no word of why. The row also names a follower's [replay](bug-replay-peak.md) and a [repair](bug-repair-memory.md).

**Cause.** A start counted nothing.

**Fix.** A start counts each page before it allocates it, since one entry can bring a gigabyte. Past the limit less half the budget it drops further pages and only counts them. The node then exits with the limit that would do, and its files are as they were. Under limits of a few hundred MiB a real node still aborted before that count was reached, for its buffers. So past the sizing rule it also stops once the allocator has no 48 MiB to spare. With 700 MiB of data it then gave its message under every limit that we tried from 128 to 800 MiB. Under 64 MiB it still aborts.

Memory is still counted and not measured. The caps on messages, calls and streams are no parts of the budget, so a running node that reached all of them at once could still run out. That would not recur at its start.

**Test.** `starts::a_node_whose_data_cannot_fit_says_how_much_it_needs_and_starts_with_that`, in the simulator's `bounds`, and the test in the server's `ration.rs`.

**Cost.** A node whose `--memory-limit`, or default share of its machine, is below its data no longer starts, even if the machine could have held it. The figure that it names may be too high, by pages that its log writes and frees again.
