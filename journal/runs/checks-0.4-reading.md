# A reading of the last changes for 0.4

A model that wrote none of them read these changes, as of `51164c07`. **It built and ran nothing**, so no finding has been staged, and no changed test was seen to catch its bug.
It found no lost data and no wrong answer under faults alone.

## Changed tests
| test | verdict |
|---|---|
| `absentees::`, three scenes | As strict. Two damage every checkpoint and not just one. The third keeps the replica that should only vote from standing. |
| `leavers::with_two_fresh_copies` | As strict. The cut that stages its leader is now one-way, and that leader is still demanded. |
| `circles::nor_does_one_that_needs_a_line_which_a_batch_has_added_to` | As strict. It demands two hand-overs, where it only waited. |
| `identity::a_program_does_not_outlive_a_forced_home` | As strict. It waits for the forced home's leader, for 5 s at most. |
| `versions::a_new_leader_hides_from_a_reader_what_it_enacted_in_steps_as_a_follower` | As strict for its subject. Its new second avoids a reader that is older than a follower's first pulse, which is the cause of [versions-lost-at-restart](../bugs/versions-lost-at-restart.md). |
| `open::so_does_one_that_waits_longer_for_its_core` | Stricter: a fix must pass twelve seeds, the old one among them. |
| `room::` | As strict, with the same seed and the same 20 s. Two expected failures are new. |
| `no_call_is_declined_for_being_late`, for `a_call_that_keeps_waiting_for_lines_is_not_sent_back_to_its_caller` | Stricter: it demands late calls, and that none at all is declined. |
| `a_warm_executor_keeps_the_bound_over_hops_of_ten_milliseconds` | **Weaker** than as first written. It no longer bounds calls that begin before 3 s and end after. Those fall to [an expected failure](../bugs/cold-executor-far-away.md), which passes however slow they are. One that never ends still fails it. |
| `the_page_shows_sections_faults_and_recoveries` | As strict for the killed node. It now lets another be named before that one. |
| `nested_sections_take_memory_in_proportion` | Stricter for a level's size, which had no bound. **Weaker** for growth beyond proportion: its slack is 25%, and was 5%. |
| `wide_seeds_catch_deposed_leaders_and_fenced_programs` | As strict: the same seeds, and each thread plants the bug. |
| `transfers_through_failovers`, `nesting.cpp` | Stricter. Only commits count, and the space's side is checked too. |
| `an_exception_arrives_intact_and_leaks_nothing` | As strict, with the same limit. |
| The two fault tests of arrays | Stricter. The old scenes are unchanged, and each has a twin at the seal's home. |
| `nor_does_one_hold_up_its_own_threads_calls` | As strict as in 0.3.0, since its calls travel again. |
| `second-cut-ends-repair` | Stricter: it must pass three times, and a hang fails it. |
| `finish-fences-reader`, `withdrawal-before-upgrade` | The wait for level 2 costs nothing. But the second has been **weaker** since it moved to 0.3.0, where [it stages no bug](checks-0.4-core.md). |
| The transport's `witnesses.rs` | As strict, with three more tests. Its view is always honest. |
| `a_block_that_fits_goes_round_an_allocation_in_doubt` | As strict. It still demands a commit in doubt. |
| `last_votes::`, `steps::`, `fences::`, `traps::a_caller_from_a_lost_past_…` | As strict or stricter: both levels, and both orders of waking. |
| `test_languages.py` | As strict. Waiting and claimed entries together must match the shipments exactly. |
| `code`, `scope` and `unlisted` in `marks.cpp`, removed | **Weaker.** [Their reasons](../bugs/unseen-layout-change.md) stand, though that of `scope` is a choice: refusing every other scope would refuse a migration's namespace too. Each lets data be misread in silence, so they need a row in the [limits](../../docs/reference/limits.md) and their expected failures. |

## Changes of the product
| change | finding |
|---|---|
| `8e4bdcf0`, the way back to an unknown node | None. It only chooses a route, and only until the view has that node. |
| `bee0390f`, witnesses | **A bug of keys.** Take a withdrawn key that runs one listed node and one that the program's file lacks. Its holder supplies the view that puts them on two machines, so it plays both witnesses. As its own "third node" it can also void the accusations of honest nodes that do answer. The [guide](../../docs/operations/keys.md#revoking) names the first half, and the known issues neither. 0.3.0 asked for no witness at all. |
| `e5a0bd6c`, `38c395e8`, chained calls | No wrong answer. The anchor always has a part and votes last, and open batches wait only for sealed ones. A call can now be in doubt for a lost home that it does not need, as the [guarantees](../../docs/reference/guarantees.md) say. |
| `b585ee1b`, late calls | None. A call that is in a batch in doubt is parked before it could be declined. |
| `36c1eece`, `51164c07`, timelines | None. The calls of a lost epoch are only withdrawn, and never sent again under it, so sending them anew cannot double them. |
| `63a4a652`, idle workers | The line itself loses no wake-up: whoever goes off duty last calls the next, under one lock. Two faults lie beside it, below. |

**A called worker leaves its sleep behind.** If it had read nothing, `wait_in_line` drops a `Task::Sleep`, which the coordinator keeps with its mailbox until the timeout, or for a day. So workers that wait without end cost memory for each time they are called.

**A Python handler can hold up the line.** Handlers run while the main thread's future lies unpolled. If that thread watches the queue, a push wakes none of the process's workers until the handler ends or their timeouts pass. A handler that pushes last jobs and then joins the workers can so hang.

## What came of it
- A waiter's pause is now 10 s at most, and Python's main thread keeps out of the line of waiters. Only the second has a test.
- `code`, `scope` and `unlisted` are expected failures again, and the calls of the warm executor's cold start have a ceiling of 3 s.
- The witnesses' gap is [one-key-two-witnesses](../bugs/one-key-two-witnesses.md).
- `fibers.cpp` failed with the proposed 2,200 bytes a level, so it keeps 2,560. Release 0.3.0 allowed 4,096.
