---
status: fixed
---
# full-space-strands-claims: in a full space, none of a dead worker's jobs came back

**How it showed.** A worker with 40 claims was killed in a full space. None came back, though the empty queue had room for 31, and each `claim` took 5 s. A barrier that had lost 64 members stayed whole.

**Found by.** A model, which tested the library of 0.4.0 at its limits.

**Cause.** One section put back up to 64 claims. They overflowed the front, and the split's `NoSpace` undid them all, at every search.

**Fix.** After that refusal the claims go back one by one, as far as they fit. An empty shard always has room, so the workers get through all of them.

**Test.** `in_a_full_space_a_lost_workers_jobs_come_back_as_far_as_they_fit_and_its_barrier_breaks`, in [searches.rs](../../crates/holdfast/tests/claims/searches.rs).

**Cost.** None while there is room.
