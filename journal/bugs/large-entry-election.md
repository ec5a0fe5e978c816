---
status: fixed
---
# large-entry-election: each try of a very wide section deposed its leader

**How it showed.** A section wrote 64 bytes in each of 262,144 pages of one home, on three nodes. Its leader's [one long round](large-entry-stalls-node.md) passed for a failure. The election lost the try, and the retry did the same to the successor.
At a load of 100 to 200 on 32 cores, four such sections took 5, 13, 1 and 11 tries and up to 58 s, and the home went through 28 elections.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T1.

**Cause.** Followers stand after 200 to 500 ms of silence. One that did not still found afterwards that the leader lagged, and the leader found that it limped.

**Fix.** A node knows that the round is coming, since a large message arrives in pieces and each tells the whole size. So it [announces the silence](../../crates/core/peers/peers.md#how-long-a-silence-must-last): 250 ms for each mebibyte, and 1 s at most.
Its peers wait that long, and take no samples of delay while it is silent. It passes no verdict of lateness on itself meanwhile. Only timers change, so no answer can.

At a load of about 170 the same four sections then took 1, 2, 1 and 1 tries and up to 4.3 s, with no election. That is one run of each. The leader's longest round was 1.1 s. Twice its followers still found that it lagged, and that passed before they had elected another.
A section that has only read 200,000 pages was not run on real processes.

**Test.** `wide::the_round_in_which_a_leader_takes_in_a_large_try_costs_no_election`, in which pauses stand for the round. Two more tests there bound the cost.

**Cost.** One more message, `ExpectSilence`. A leader that falls silent for good within a second of receiving 4 MiB or more is replaced after 1 s, in place of 0.2 to 0.5 s. A process that is killed is noticed at once, as before.
Others at that home now wait for the whole round, where an election used to cut that short: their slowest section in those runs took 1.76 s, and 1.52 s before.
A node that is late in earnest, and keeps receiving such messages, was meant to be left to its followers to depose. [They did not](upload-shields-limping-leader.md).
