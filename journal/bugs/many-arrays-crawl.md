---
status: fixed
---
# many-arrays-crawl: a section waits for a round trip at each array

**Found by.** A model reading the [check for destroyed arrays](freed-memory-is-read.md), which brought it.

**How it showed.** A section that set one element in each of 40,000 arrays took 5 s, where it had taken 0.05 s. With 150,000 it took 29 s. It still committed.

**Cause.** A write sees none of the array's bytes, so it asks the heap whether the array is live. So do a read that finds only zeros, and `hf_array_locate`. Unless that line was cached, each waited for a home.

**Fix.** A writing try asks its first eight questions at once. It asks the rest together, 1,024 in a round trip: before it commits, before it waits for a change, and before its body's own error is believed.
Meanwhile the try may change the answers itself, but each such step also gives the answer. A block that it frees was live. One that it allocates was free, so that allocation fails the try, or the late write would land in the new block.
At first, questions that timed out together were asked again one by one, so a commit could wait many timeouts. Now it is `Unavailable`, unless the silent homes are known to be lost.

**Cost.** After those eight, the error comes from the commit, the wait or the allocation, and a read before that gives zeros. Nothing of the try is saved. Each array still adds a line to what the try reads.
In two runs on three cores, 40,000 arrays took 0.13 to 0.14 s, and 150,000 took 0.44 to 0.66 s. Unchecked stores took 0.04 to 0.06 s for either.

**Read-only tries** ask at once. Their reads are believed with no commit, so a later question would let a destroyed array pass for zeros. At the end of a long body, the snapshot may also be too old to ask.
But a prefetch of over eight ranges shows which questions will come. Once the try asks about an array that holds the start of one, it takes the nearest 1,024 starts for the same place in other arrays, and fetches their lines together.
A wrong guess changes no answer. It costs one more read for each range, and the try waits at most once for each prefetch for a home that is silent. For 200 arrays, over 200 round trips became fewer than 20.

**What stayed.** A prefetch of another index in each array does not show where the arrays begin. C++'s `Array::at` and Python ask before they know any address, so there is no prefetch to go by. In Rust it takes elements that are zero.

**Serials.** With [serials](../decisions/serials.md), a read fetches the array's seal beside its elements. A read-only try that a loop runs, in any language, postpones its checks as a writing one does, since nothing is returned before its end.
Only its first try does so, so a long body that outlasts its snapshot cannot repeat for ever.

**Last fix.** A retry asks at once, and so does a section that is begun by hand, because nothing would check it later. Serials had taken the guessing out, so these waited at each array, unlike in 0.3.0.
They guess again, in two round trips: the heap's entries give each array's length, and so its seal. As in 0.3.0, that needs the same index in each array. A prefetch that takes handles would need no guess, but would not help programs that are already written.

**Tests.** `cache::writes_to_many_arrays_share_their_round_trips` counts the round trips for 200 arrays, as does `so_do_read_only_reads_of_their_zeros`. `so_is_one_among_many_that_are_live` tries each ending on a destroyed one, and `a_try_may_destroy_many_arrays_but_each_only_once` their destruction.
`a_commit_does_not_wait_out_its_timeout_for_each_array` pauses their first home. `cache::and_so_they_do_at_another_index_in_each` counts the last case.
`a_read_only_try_that_is_run_by_hand_shares_its_round_trips_among_arrays` and `a_read_only_retry_shares_its_round_trips_among_arrays_of_any_length` count the last fix.
