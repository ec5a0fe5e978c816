---
status: fixed
---
# crash-kills-executors: a crashing call could kill more than two executors

**How it showed.** A procedure crashes each process that runs it. It should kill two executors at most. If its witness failed over meanwhile, it could kill two more.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H17.

**Cause.** The witness's leader counted a call's lost executors in its memory. And it did not count one that it had just superseded, which is common while the executors open their sessions with a new leader.

**Fix.** The caller carries the count, and sends it with the call. After an executor's death the leader holds the call back, until the caller has heard of that and sent it again. A caller whose route has changed adds one,
since the former leader may have handed the call out. A call that comes with a count of two is declined. And a call that is taken from a superseded executor goes to no other until that one has acknowledged it, or has ended and been counted.

At first a held call also lapsed with a caller that had not heard its witness for 2 s. It came back with a count of none, and a third executor ran it. It now stays until its caller is heard or fenced.

Two more ways lost the count, and a third executor ran the call in each once it was staged. The call lapsed after it was handed out, and before the witness noticed the executor's death. Or its caller was fenced, and sent it again under a new id with a count of none.
Now an executor that has a call when that lapses counts as lost, and the call is held. A new id takes over the count, plus one. And a call with a count of two that cannot be closed just then stays held; that last part has no test.

**Test.** In the simulator, `so_is_one_whose_witness_failed_over_between_the_two`, `and_one_whose_witness_failed_over_before_it_could_tell_of_the_second`, `and_one_that_would_have_lapsed_before_its_caller_heard_of_the_first`, `and_one_that_lapses_just_as_the_first_dies`, `and_one_that_lapses_just_as_the_second_dies`, `and_one_whose_caller_was_fenced_between_the_two` and `no_second_executor_gets_a_call_until_its_caller_has_counted_the_first`.

**Cost.** One byte in each call, and one new message. After an executor's death its calls are sent once more, which takes a round trip. A hand-over between two live executors waits for the old one's next message, or for its session to lapse.
A call that waits through two failovers, or through one and an executor's death, is declined though it may be harmless, and runs as a plain section. A silence of its caller for 2 s, or a fence, counts like a failover.
