---
status: fixed
---
# stale-null: a try read a state from before it began

**How it showed.** With no fault, one process saved a pointer and then told another. That one's next block found the old null, followed it, and crashed.
The second process only had to have other threads at work.

**Found by.** The review of `b30b8ef7`, as the case `stale-null`. The project's earlier records had a form of it (A11).

**Cause.** A writing try needed its stamp only to commit. Until then it took any state that had once been true. A busy process believed a notice for some milliseconds,
also in tries that began after it had come. A deposed leader answered a first read too, since that asked for no time in particular.

**Fix.** A writing try waits for its stamp before its first read, as a read-only one does, and nothing joins its reads that is not known to hold at that stamp or later
(`fetch_at_once`, `ReadSet::start_at`). A cached line then needs a notice that reaches the stamp, and a deposed leader's ceiling is too low to answer.

To send the first read beside the ask for the stamp would save nothing. The answer would end before the stamp, and have to be confirmed.

Three mechanisms only kept a process's *own* commits in sight, and are gone: the cache's count of doubts, the dropping of lines at an own commit, and the leaps for moves and failovers.
The planted bug `OwnCommitUnseen` went with them. `ReadFromBeforeStamp` took its place, and wide seed 4 catches it.

**Test.** `lines::a_busy_process_sees_anothers_commit_before_any_notice` and `lines::a_deposed_leader_shows_a_writing_try_nothing_from_before_it_began`.
The oracle now holds every try of every seed to the commits that *any* program had been told of when it began (`oracle/real_time.rs`).

**Cost.** A writing section that reads waits for one more round trip, to the root: in `one_commit.trace` the commit returns after eight steps, and not six.
Through a busy grid of cells it crosses six times and not four. Each section needs new notices from the homes whose cached lines it uses, so its first two or three reads go to their homes.
While the root is away, a writing try now waits at its first read, and not at its commit. A writing try that writes nothing saves the round trip that confirmed its reads.
