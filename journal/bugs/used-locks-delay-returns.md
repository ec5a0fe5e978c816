---
status: fixed
---
# used-locks-delay-returns: a program searched every lock that it had ever used, twice a second

**How it showed.** A program had taken and released each of 100,000 locks once, with a time limit. Idle, it then used over a core and 1.75 GB, and a lock came back up to 6.7 s after its limit.

**Found by.** A model, which tried other systems' public reports on 0.4.0.

**Cause.** A process forgot only destroyed queues, and a queue that had once had a time limit was searched for ever.

**Fix.** The process keeps each queue's first time limit, and searches when that passes. The search finds the next. A limit stays in force while a try that may yet commit a claim is open, and for a minute after one was left in doubt.
After a fence it searches only the queues that are in use, and the last 1,024 that were. The periodic search for destroyed queues is gone.

Forgetting every idle queue would have been simpler. But a program that claims once and then only watches, by `is_held` or `pop_wait`, would no longer get a dead worker's jobs back.

**Test.** `a_program_that_has_used_many_locks_is_idle_and_still_gets_them_back`, in [searches.rs](../../crates/holdfast/tests/claims/searches.rs). Beside it, `a_lock_comes_back_with_no_search_of_the_100_000_that_were_used_before` bounds the messages that the program sends while it idles and five limits pass.

**Cost.** Such a watcher is no longer served on a queue once it has used 1,024 others. A released lock keeps about 200 bytes until its limit would have passed, and is then searched once.
