---
status: fixed
---
# lost-home-holds-claims: beside a lost home, a claim called a queue empty although a job was due

**How it showed.** One home had no majority, and a worker had once claimed from a queue there. On a queue of healthy homes, its `claim` then blocked for 5 s and found nothing, although a dead program's job was due. The job came back 10 s after the death.

**Found by.** A model, which tried other systems' public reports on 0.4.0.

**Cause.** The sweeper's thread waited for all searches that were due, and for the sweep of loads, before it began any other. The lost queue's took the whole timeout. And a `claim` that had waited in vain for half the timeout reported an empty queue.

**Fix.** The thread polls the sweep and each search by itself. A `claim` reports an empty queue only if the last search succeeded, and began after the last fence. It now asks that after its wait, so a fence during the wait counts too.
Otherwise it waits for the search, takes the first job that comes back, and is `Unavailable` after the timeout.

**Tests.** `a_queue_on_a_lost_home_holds_up_no_other_queues_jobs` and `a_queue_whose_lapsed_claims_are_out_of_reach_is_not_called_empty`, in [searches.rs](../../crates/holdfast/tests/claims/searches.rs).

**Cost.** While a home of a queue's slots is lost, a `claim` that finds no job there fails, where it used to return nothing.
