---
status: fixed
---
# stale-dispute-repair-crawls: a home was down for as long as a damaged replica took to fetch entries one by one

**How it showed.** The wrong replica of a dispute went down. The other two ended the dispute and went on. Then all lost power, and the wrong one came back with a bad bit in its checkpoint.
The home served nobody for about 50 ms for each commit that it had missed: 26 s for 500, and over 90 s for 5,000.

**Found by.** A model that tested the fix for [stale-dispute-stalls-repair](stale-dispute-stalls-repair.md), on real processes. The first difference was forged in a stopped node's checkpoint.

**Cause.** Its disk still knew of the dispute, so it took one entry from each answer, lest a peer's entry replace its own. It did so beyond the end of its own log too. The restarted peers waited for it.

**Fix.** It cuts an answer only where its own disk may have the entries that follow.

**What is left.** Within its own log it [still takes them one by one](stale-dispute-crawls-within-log.md), and so it may beyond an end that is unknown.

**Test.** `disks::suspects::one_that_has_missed_the_end_of_a_dispute_takes_the_entries_beyond_its_own_log_in_runs`, in the simulator. It counts the questions: 805 before the fix, and it allows fewer than 40.

**Cost.** None.
