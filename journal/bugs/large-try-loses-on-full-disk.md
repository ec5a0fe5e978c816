---
status: open
kind: crashes
summary: On full, slow disks a section over many homes waits for a whole round of checkpoints each time. While it keeps asking, small ones mostly wait too. If the followers' logs stay full for longer than its timeout, it ends with `HF_UNKNOWN`.
workaround: Give disks twice the data or more.
tests: [`a_section_over_all_homes_gets_its_turn_at_logs_that_small_ones_keep_full`](../../testing/sim/tests/suite/room.rs), [`nor_is_it_left_in_doubt_there`](../../testing/sim/tests/suite/room.rs), [`and_the_small_ones_go_on_while_it_waits`](../../testing/sim/tests/suite/room.rs)
---
# large-try-loses-on-full-disk: a section over many homes is slow at full logs

**It is no longer starved. That it is slow, and holds up the small ones meanwhile, is open.**

**How it showed.** On disks that the data has filled, and that write checkpoints slowly, a section over many homes lost again and again while smaller ones committed. In three simulated runs of four it did not commit once in 150 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H12.

**Cause.** A write that waited for the log had no place in line. The section needs room at all its homes at once, and retries ever more slowly, so the small ones had taken each bit of room before it was back.

**Fix, as far as it goes.** Each node remembers the oldest such section that its log has turned away, and after half a second makes younger writers wait until it has committed. In the same four runs it then committed about once for each round of checkpoints, which took 12 s.

We first kept only its own room free, and let the others have the rest. That hardly helped, since they filled the followers' logs.

**Why the rest is open.** A section gets its place only once the room is gone. So the next one waits for the next round, and once it has its place the small ones wait behind it.

The section can also end in doubt. A leader votes by the room in its own log, while both followers' may be full. In a traced run, the leader of all six homes had the prepares on its disk within a millisecond. The followers took the first home's after 4.4 s
and 5 s, each just as it had sealed a checkpoint, and had not come to the witness's when the 10 s were over. The try keeps its locks for that long.

**Test.** `room::a_section_over_all_homes_is_not_passed_over_at_each_trimming_of_the_logs`, in the simulator's suite. The open part: `room::a_section_over_all_homes_gets_its_turn_at_logs_that_small_ones_keep_full` demands five commits in 30 s, and is expected to fail.
At one speed of the disks that was within reach of luck, so it demands them at four, and checks that the same section commits once the disks have room. At 100 KiB/s five commits took 67 s, and at 80, 60 and 40 there were at most three in 70 s.
That test takes `HF_UNKNOWN` for one more way of not committing. `room::nor_is_it_left_in_doubt_there` demands that no try ends so, and is expected to fail as well.
Among equal disks that showed in about one run of ten. So it also gives one node a larger disk, whose log always has room. Then the very first section ended so in each of 20 runs, at four speeds.
While it keeps asking, the small ones mostly wait too: at 100 KiB/s sixteen threads made 27 commits in 30 s, and 123 without it. `room::and_the_small_ones_go_on_while_it_waits` demands half as many as without it at each of 21 speeds, and is expected to fail too.
They typically get about half, so any one run may be lucky: 26 of 84 showed it, with four timings at each speed.

**Cost.** Where a log has been full for half a second, and for as long as it is nearly so, younger writers at that node also wait for that section's next try, for [0.5 to 2.5 s](gone-from-the-line.md) if it never comes, and for up to 20 s if it keeps losing elsewhere.

## A hand-over that left no leader
That test was loosened in `1efb3448`, when four runs ended as unavailable, and dormant groups were blamed. With other timings 5 runs of 35 still ended so, and all five traces show another cause, which 0.1 has too.
A leader with a full log handed over to the node with the larger disk. Its election needed a vote in one of the two full logs, so in one trace the home had no leader for 10 s, and answered no read.

Such a leader now stays unless a majority of the others are well. Demanding only that they are fit was not enough, since a log counts as fit for its first half second of being full.
`room::no_home_is_handed_over_to_an_election_that_must_wait_for_a_full_log` has those 35 runs.

The larger disk so no longer gathers all homes, and none of the twelve old runs ends in doubt. The test again takes the first failure of any kind, and goes on to sections over just the homes that this disk leads.

Among equal disks it still takes luck. With `HOLDFAST_SIM_RESEED` at 1 and 5, of 1 to 5, `room::a_section_over_all_homes_is_not_left_in_doubt_there` ended with `Unknown` too. Those runs were not traced.

The section can also miss many rounds of checkpoints in a row. Under two of twelve other seeds, `room::a_section_over_all_homes_is_not_passed_over_at_each_trimming_of_the_logs` had gaps of 107 and 123 s between two commits, and so failed. We have not traced why.

## Two more cures that lost
Each was run on the staged tests under three seeds.

| change | ends in doubt | passed over |
|---|---|---|
| none | among equal disks under one seed, beside a larger disk under all | under one seed |
| A leader wants room for the parts that it will get as a follower too. | only beside a larger disk, under all | under two |
| That, and a follower says when its log is full. A leader takes no write while those with room are no quorum. | never | under two |

Both keep the section out of doubt by refusing it more often. It would need a place in line at the followers' logs too.
