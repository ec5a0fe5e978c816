---
status: open
kind: slow
summary: A read-only try, or one on other lines of a page, can get `HF_CONFLICT` if its home fails over to a replica that has restarted since the try began.
workaround: Retry, as `hf_run` does.
tests: [`a_reader_outlasts_a_restart_of_all_replicas`](../../testing/sim/tests/suite/open.rs), [`sections_on_different_lines_do_not_conflict_across_a_restart_of_all_replicas`](../../testing/sim/tests/suite/open.rs)
---
# versions-lost-at-restart: a try can lose needlessly if its home fails over to a replica that has just restarted (open)

**How it shows.** A try is open while a replica restarts or is copied, and then that replica is elected, for instance because all restarted. A read-only try gets `HF_CONFLICT` for a page that was written since it began. A writing one loses to a write to another line of a page that it read.
The same holds if the replica ran out of room for versions as a follower. No answer is wrong, and the retry succeeds.

A writing try that stays open for over ten minutes can also lose once on an empty page, when the home forgets which pages were freed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as rows O2 and O11.

**Cause.** Old versions and the lines' times are only in memory.

**Why it is open.** [Keeping them at every replica](reader-loses-at-hand-over.md) cured the other changes of leader. To outlast a restart they would have to be in every checkpoint and copy. That changes the format, and was not tried.

**How much it explains.** Under a recorder's faults, a fifth of the long readers lost. To sort that by cause, 40 readers of 16 s ran beside a writer on three nodes, through one fault each, once.
None lost to a kill, to a kill or a stop with a restart, or to two pauses of 4 s. Seven lost when a second node was killed 5 s after the first had restarted, which is this bug. A reader also loses if its own program is fenced.

**Test.** `open::a_reader_outlasts_a_restart_of_all_replicas` and `open::sections_on_different_lines_do_not_conflict_across_a_restart_of_all_replicas`. They are expected to fail.
