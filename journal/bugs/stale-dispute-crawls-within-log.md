---
status: fixed
---
# stale-dispute-crawls-within-log: a long hole in a log is mended one entry at a time

**Closed** by the rules in [halting](../decisions/halting.md). Its test is now in the simulator's `disks::holes`. The rest of this entry is from before.

**How it shows.** The wrong node of a dispute goes down, and the others end the dispute. All lose power, and one comes back with a stretch of its log gone. The home serves nobody while that node fetches those entries.
On a crowded machine that took 30 to 130 ms for each commit: 40 s for one log file of 3 MiB. With no earlier dispute it takes under a second. No answer is wrong.

**Found by.** A model that tested the fix for [stale-dispute-repair-crawls](stale-dispute-repair-crawls.md), on real processes. It is older than that fix. The first difference was forged in a stopped node's checkpoint.

**Cause.** While any node remembers a dispute, a damaged replica takes one entry from each answer, since [the next may be one that it has right](damage-forgets-dispute.md). Its disk does not say how long the hole is. The restarted peers wait for it.

**Not fixed.** The disk could name the next entry that it can read, and the replica take a run up to there. That was not tried: the rule guards the only right bytes, and the bug needs replicas that have differed.

**Test.** `disks::suspects::and_those_of_a_long_hole_in_that_log`, in the simulator. It is expected to fail.
