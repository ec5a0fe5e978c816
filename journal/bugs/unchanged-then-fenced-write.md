---
status: limit
kind: clocks
summary: In the same case, a try that began before the fence finds a word unchanged, and then the write appears.
workaround: The same.
tests: [`a_word_that_an_older_try_finds_unchanged_after_a_fence_stays_so`](../../testing/sim/tests/suite/fences.rs)
---
# unchanged-then-fenced-write: a word changes after it was found unchanged (partly open)

**How it showed.** After a fence, somebody found a word unchanged, and then the fenced program's write appeared. It took a reader that knew no time past the fence: a writing try that read before its stamp,
a second attachment of the process, a call in an executor, or a try that was open at the fence.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A9.

**Cause.** A read shuts a late prepare out by raising the home's clock past its lease. These reads raised it only to a time from before the fence.

**Fix.** Every try and every call now [waits for its stamp](stale-null.md) before it reads. So all that begin after the fence close the home, through whichever attachment.

**Still open.** A try or a call that began before the fence reads as of before the fence. It can find the word unchanged while [the late prepare](late-fenced-write.md) can still be accepted, which now takes a home whose clock was stopped.
What it sees is true, and it is ordered before the write. A snapshot cannot move, so the only cure is that of the late prepare. To learn what a fenced program left, begin a new section.

**Test.** `fences::a_writing_try_that_begins_after_a_fence_closes_the_home_with_its_first_read`. For the rest, `fences::a_word_that_an_older_try_finds_unchanged_after_a_fence_stays_so` is expected to fail.

**Cost.** That of [stale-null](stale-null.md).
