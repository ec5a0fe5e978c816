---
status: fixed
---
# batched-doubt: a lost home locked the lines of calls that never touched it

**How it showed.** Some calls counted in a line of home 0, and others in a line of home 1. Home 1 lost its majority. The calls at home 0 stopped, and its line could not be read.

**Found by.** The review of `b30b8ef7`, as the case `batched-doubt`.

**Cause.** One executor ran both kinds, and put them in one batch. That was in doubt at home 1, and so kept its locks at home 0.

**Fix.** At first a batch took only calls that needed the very same homes. With hundreds of such sets a call would have waited for seconds with no fault, so an executor that was behind mixed them again, and the bug was back.

Now the calls of a batch need only have one home in common, and that home votes last (`executor/mixing.rs`, `commits/last_votes.rs`). Before its vote it can abort the batch without hearing from any other. Its yes commits the batch, and it logs that decision in the same entry.
So only the loss of that home leaves the batch in doubt, and every call in it needs that home. No timer suspends the rule.
Calls that are chained by shared lines [have since been let into one batch](../decisions/calls-on-linked-data.md) without a common home.

**Test.** In `calls::lost_homes`: `a_call_at_a_sound_home_is_not_left_in_doubt_with_one_at_a_lost_home`, `nor_is_it_just_after_the_executor_has_fallen_behind`, `nor_is_one_that_shares_a_home_and_a_batch_with_it` and `nor_if_nobody_lives_who_has_seen_all_the_votes`.
Two more guard what the fix could have broken: `a_section_of_the_executors_process_does_not_overtake_the_last_prepare_of_a_batch` and `calls_that_share_one_home_do_not_take_turns`.
`calls::last_votes` strikes such a batch with eleven faults at each of five moments. The commit model has the last vote too, and fails if that home is asked early or may propose an earlier time.

**Cost.** A batch whose calls need different homes takes two rounds of votes, and is given 150 ms more before it is settled. The executor's process's own sections at the last home wait for the first round.
Calls with no home in common take turns, one batch for each home at most, and most of them run twice. Calls that all need the same homes lose nothing. A batch's prepare has one more byte, and nothing that is stored changes.

Calls a second in the simulator, with 128 threads, 12 homes and flushes of 1 ms. It counts no processor time, and `queues --calls` has not been measured again.

| each call needs | if all could share a batch | now |
|---|---|---|
| one line | 24,100 | 24,100 |
| that line, and two at random homes | 22,300 | 13,100 |
| one of 12 lines, each at its own home | 16,700 | 5,900 |
| one of those, and two at random homes | 17,400 | 6,000 |

The slowest call took 51 ms, against 10 ms.
