---
status: fixed
---
# library-waits-for-itself: the library's own sections waited for their caller's claims

**How it showed.** A load on busy lines that lost once lost for ever, and each try stopped the others twice as long (`load-waits-for-itself`). Idle workers in `pop_wait` held pushes up for seconds (`idle-workers-stall`).

**Found by.** Models testing loads and the library.

**Cause.** A retry claims what its last try read. The sections that the library runs for it, to reserve an arena or to make a queue quiet, were younger, so they waited until those claims had lapsed.

**Fix.** All such sections begin in `space/beside.rs`, just ahead of the section that waits for them. A load could not simply give its claims up, since it needs them to win on busy lines.
An idle worker does give them up before it looks through a queue, since it may be waiting for another worker's look.

**Tests.** `a_load_does_not_wait_for_its_own_claims`, `an_idle_worker_does_not_wait_for_its_own_claims`.

**Cost.** None known.

## parked-worker-blocks-all

A model testing the Rust client found that an async `pop_wait` which was not polled kept its process's turn to look through the queue, and all other workers waited for it with no deadline.
They now look for themselves after half a second. The test is `a_worker_that_is_not_polled_keeps_no_other_waiting`.
