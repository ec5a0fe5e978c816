# Dropping all that a program has left

**The problem.** A witness kept the outcomes that a dead program had not acknowledged, and the results of its last calls, for good: [it cannot tell a dead program from one that is cut off](outcomes-in-doubt.md#what-cannot-be-had).
So memory grew with every program that had run, a home that was full of results declined all calls, and a node that was full of outcomes kept all programs out.

**What is given up.** Until level 2, a live process that got `HF_UNKNOWN` was promised its answer however long it was away. At level 3 that ends a day after its fence. The cluster's own outages do not count:
only the time that the witness's leaders have served does, and the day begins anew while one of the epoch's tries or calls is undecided there. So it takes a process that alone was paused or cut off for a day, or one that rejoined and did not ask for a day.

## Options
Only the last was built.

| | why not |
|---|---|
| Drop the results, and keep a bit and a bound for each epoch. | About 100 bytes for each crash, at each witness, for good. |
| Keep the last 16,384 ended epochs, however old. | It keeps the old promise in a quiet cluster, but nobody can say for how long. And the simulator would never get there. |
| Keep the list of the epochs whose records were dropped. | It grows too, if only by bits. |
| Note the live epochs once a day, and drop the others a day later. | Records would last for up to two days. |
| **One bound on the epochs, and the list of those below it that lived within the day.** | Chosen. |

The price of one bound is that a witness also says "forgotten" of an expired epoch that it never served.

## The rules
Each step of ageing logs a second command, `Expire`, once level 3 is written. The home's state then has an [`Expiry`](../../crates/core/server/src/home/expiry.rs), at the very end of its checkpoints, so that level 2's bytes stay as they were.
What a cluster kept before its upgrade goes a day after it.

Safety does not rest on the fence. An expired epoch's ids count as used, so even a leader with a very old view accepts no try and no call under them.
[The model of calls](../../testing/model/src/calls/once.rs) has both new rules, and fails without either. Without the first, a call that committed is closed and sent again. Without the second, a call takes effect after its caller was told "forgotten".
The model of commit already let a witness forget at any time.

## Figures
One home's state, by its own count, with 2,000 programs a day. Half crash with a commit and a result of 100 bytes unacknowledged (`memory_and_checkpoints_do_not_grow_with_the_programs_that_have_ended`).

| after so many programs | memory | in a checkpoint |
|---|---|---|
| 3,200 | 1,196,520 bytes | 213,958 |
| 48,000 | 1,196,520 | 213,960 |

On real processes: three nodes with six homes, once each. Forty programs at a time attach, commit at every home and kill themselves, over 100 a second. The new build had its steps cut to 100 ms, so that a day took 15 s.
The earlier one had real steps, so it had not packed any ledger yet, as it does after ten minutes. This is each node's anonymous memory:

| after so many programs | `1b1e4761` | with expiry |
|---|---|---|
| 6,000 | 83, 83 and 83 MiB | 31, 29 and 29 MiB |
| 15,000 | 177, 173 and 173 | 35, 29 and 34 |
| 24,000 | | 38, 29 and 36 |

One node stayed exactly flat. The other two still rose by 0.4 KB for each program, and we did not find whether that is the allocator or something that stays. Three homes' checkpoints, written minutes apart, took 127 to 143 KB each.

## Tests that changed
Five tests demand an answer after several days, or count on outcomes that stay. They now run at level 2, where that still holds, and again at level 3, within one day: `an_outcome_outlasts_its_owner_being_cut_off_and_fenced_for_days`,
`a_commit_that_waits_for_days_gets_its_answer`, `a_result_waits_for_a_caller_that_is_away_and_is_dropped_when_that_has_it`, `a_witness_does_not_grow_with_the_number_of_programs_that_have_crashed` and `a_node_that_is_full_of_outcomes_keeps_no_backup_out_and_nobody_once_it_is_stopped`.
The random runs allow "forgotten" for a try in doubt or a call only if both its beginning and its program's fence were at least a day before, by the true time and that run's length of a day.
