---
status: fixed
---
# start-exceeds-memory: a node loaded more than its memory limit

**How it showed.** A node that was started with less memory than its data needs aborted, or was killed, with no word of why. After a first fix it still aborted under a hard limit of 64 MiB. Just short of enough it said "cannot start a thread", with no figure. The row also names a follower's [replay](replay-peak.md), a [repair](repair-memory.md), and the [caps](caps-exceed-budget.md).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H10.

**Cause.** A start counted nothing. The first fix counted pages, and asked the allocator now and then for 48 MiB. But any allocation can be the one that fails, and Rust then aborts.

**Fix.** A start counts each page before it allocates it, since one entry can bring a gigabyte. Past the limit less half the budget it drops further pages and only counts them. The node then exits with the limit that would do, and its files are as they were.

The questions to the allocator are gone. When it fails, at a start or later, the node replaces its process with one that keeps no page and only counts, and that one gives the message. If even that finds no memory, a fixed message gives the rule. Room for the threads' stacks is asked for before they start, and again if one fails to. The first threads allocate while the others are started, so without the second look 5 of 198 runs of the test on a busy machine ended with "cannot start a thread" and no figure. With it, none of 378 did.

With 300 MiB of data, a release build named a figure or started under each limit that we tried from 48 to 800 MiB, and gave the rule from 8 to 32 MiB. With 4 MiB the command aborts before it has read its arguments.

A cgroup refuses nothing, and kills instead. There only the count protects a start. That was not tried.

**Test.** `starts::a_node_whose_data_cannot_fit_says_how_much_it_needs_and_starts_with_that`, in the simulator's `bounds`, fails if the count is taken out. The three tests of `commands/memory.rs` run real nodes under hard limits from 16 MiB on, and fail without the second fix.

**Cost.** A node whose `--memory-limit`, or default share of its machine, is below its data no longer starts, even if the machine could have held it. The figure that it names includes 128 MiB for what is not counted, and may be too high by pages that its log writes and frees again. A running node that is refused memory reads its directory once more before it exits. Each allocation has one more comparison.
