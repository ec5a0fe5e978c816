# batched-doubt: a lost home locked the lines of calls that never touched it (partly open)

**How it showed.** Some calls counted in a line of home 0, and others in a line of home 1. Home 1 lost its majority. The calls at home 0 stopped, and its line could not be read.

**Cause.** One executor ran both kinds, and put them in one batch. That was in doubt at home 1, and so kept its locks at home 0.

**Fix.** A batch takes only calls that need the same homes (`executor/mixing.rs`). A call of another kind is undone, and waits for the next batch. The oldest call decides that one's kind.

**Still open.** An executor commits one batch at a time. With hundreds of kinds, as calls that allocate all over a large cluster make, a call would wait for seconds with no fault at all.
So once a call has waited 0.2 s for its kind's turn, the executor mixes calls for the next 5 s. A home that loses its majority just then can lock lines of other homes' calls until it is back. No answer is wrong.
The cure is to have several batches in flight. The executor's undo log, in which each batch runs on the one before, does not allow that.

**Test.** `calls::lost_homes::a_call_at_a_sound_home_is_not_left_in_doubt_with_one_at_a_lost_home`. For the rest, `nor_is_it_just_after_the_executor_has_fallen_behind` is expected to fail.

**Cost.** The kinds of call take turns, a commit each, and most calls then run twice. A call may take 0.2 s longer. Calls of one kind lose nothing.
`queues --calls` with 128 threads on 12 homes, on a very busy machine, had the same rate within the noise. Its slowest calls took 0.26 s, so it was probably mixing for most of the time.
