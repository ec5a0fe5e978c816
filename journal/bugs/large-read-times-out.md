---
status: fixed
---
# large-read-times-out: the testbed's forks starved a test's read of 48 MiB

**How it showed.** `bytes::sixteen_mebibytes_commit_as_one_field_of_each_record` failed in two of four full runs of `make test`. After its commit, its read of 48 MiB ended in `HF_UNAVAILABLE`.
There was no fault and no election. Alone it passed 58 times of 58.

**Found by.** A run of `make test`.

**Cause.** The testbed, and not the system. It started each node by a real `fork`, to ask the kernel in between to kill the node with its test. The suite's 64 tests share one process of gigabytes, and start some 200 nodes.
Each fork holds the process's address space locked while it copies the page tables, and makes every page fault again at its next write. The read fills fresh memory page by page, so it waited for that lock thousands of times.
Samples of the waiting threads showed that lock, and a profile of the slow seconds showed the forks. Up to 4.7 s passed between two of the read's fetches, with no request out.

The first guesses were wrong. Leaving out the two tests that take gigabytes changed little, and no request was lost.

**Fix.** The testbed starts nodes without a fork, through `setpriv`. They still end with their test. The test that failed is unchanged, and so are the system and `holdfast up`.

| the whole suite, 32 tests at once on 16 cores | that read | the suite |
|---|---|---|
| before, three runs | 5.5 to 9.4 s | 35 to 40 s |
| after, four runs | 0.7 to 1.2 s | 23 to 28 s |

**Test.** In the testbed's `starting.rs`, `starting_nodes_does_not_fork_the_tests_process` counts the forks, and `a_node_ends_with_a_test_that_is_killed` guards what they were for.

**A second reading** bore the cause out. In a C program of 2 GiB such a read failed four times of four beside threads that fork, and took 0.5 s beside threads that use `posix_spawn`. A timeout counts the process's own stalls, as the header says, and the C guide now warns of this one.
On an overloaded machine the table's gap did not show. No test demands less than before.

**Cost.** The tests need `setpriv`, which is part of every Debian.
