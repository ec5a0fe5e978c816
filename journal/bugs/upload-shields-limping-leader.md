---
status: open
kind: slow
summary: A leader that keeps stalling, for under a second each time, can keep its homes for as long as tries of several mebibytes reach it in quick succession. Sections there wait for each stall.
workaround: Split large tries, or stop that node.
tests: [`so_is_one_at_which_large_tries_keep_arriving`](../../testing/sim/tests/suite/wide.rs)
---
# upload-shields-limping-leader: while a program uploaded large tries, a leader that kept stalling was not replaced

**Fixed for slow uploads. Open where large tries arrive in quick succession.** Nothing is lost or wrong.

**How it showed.** Three nodes. One program on a link of 20 Mbit/s wrote 4 MiB at home 0, again and again. That home's leader stalled for 350 ms and ran for 60 ms, for 20 s. It still led at the end in 5 runs of 5.
Another program made 212 to 318 commits there, against 3,800 with no upload, and its slowest section took 1.2 to 2.9 s.

**Found by.** A model that tested the fixes, on real processes.

**Cause.** The fix for [large-entry-election](large-entry-election.md) announced a silence at every piece, although only the round after the last is long. So the whole upload was covered, and the stalls prolonged it.
An announcement stops all three ways to lose the lead: the timeout, the node's verdict on itself, and its followers' samples of delay.

**Fix.** A node announces only once the rest of the message is due within the failover time, at its pace so far.
On real processes the leader was then replaced in 3 runs of 3. The other program made 2,550 to 2,950 commits, and its slowest section took 1.13 s. Without the fix, on the same day, the leader stayed in one run of three, and sections were slow for 7 and 9 s in the others.

**Test.** `wide::a_leader_that_keeps_stalling_is_replaced_during_slow_uploads`, in the simulator. The leader goes after 1.2 to 2.9 s. Without the fix it is still there after 12 s.

**Cost.** If the end of a message comes far faster than its beginning, and all in one round, the announcement leaves too late, and the long round may cost an election as it used to. That was not staged.
With tries of 16 MB on loopback and no fault, at a load of up to 200 on 32 cores, the home kept its leader in 5 runs of 5. In one of those the root's leader changed, which it did in none of 4 runs without the fix. No format changed.

## What is left
The end of each large message still excuses the stalls that begin within a second. If the next one ends by then, the cover has no gap.
In the simulator, with the uploader on 100 Mbit/s, the leader is still there after 12 s. In one real run at that rate it was replaced, but sections were slow for 12 s, and one took 2.08 s.
A slow upload can also delay the change, if the first stalls meet its end: at 8 Mbit/s one simulated run of four took 7 s.

Two further rules were considered, and neither was built. A message could excuse only so much silence in all, but each new one would bring more. Or a node that has just stalled with no large message at hand could announce nothing.
But a follower stalls too when it takes in a large entry, so a successor would be deposed by the retry, which is the bug that announcements cure.
The real cure is to have [no long round](large-entry-stalls-node.md).

**Test.** `wide::so_is_one_at_which_large_tries_keep_arriving`, which is expected to fail.
