# Checks of 0.4: one verdict on each peer

A model that wrote none of the code tried to break [one verdict](../decisions/one-verdict.md), and read its changed tests. The real processes were a release build of `b78a4475`, on four cores of a machine whose load was 130 to 270 on 32.
**The two fixes below have run only in the simulator.**

## On real processes
Chaos had six nodes and three recorders of eight threads. In 24 faults and 232,000 committed tries, no answer was wrong and nothing was lost (P1, P2 and true outcomes). No fault tested P4 or P5.

| run | result |
|---|---|
| the case `upgrade-under-load` | held |
| the case `throttled-leader-keeps-homes` | held; fails on 0.3.0 |
| the new case `robbed-leader-hands-over`, in which each node reads a `/proc/stat` of its own | held; fails on 0.3.0. No real hypervisor took anything. |
| `bench/box --faults kills`, 200 threads, 25 s | verified; the slowest section took 0.33 s |
| chaos: kills and pauses of a leader and of the root, one-way cuts, a cut link, loss, slow and erratic disks, a late executor, a restart of each node | The slowest sections took 0.6 to 1.6 s. |
| chaos `narrow-leader` | 1.96 and 1.79 s; 0.3.0 took 1.92 |
| chaos `cut-node`, once | **2.007 s.** Not traced. |
| chaos `late-leader`, four times | **Up to 4.1 s.** See below. |
| chaos `late-packets`, right after `narrow-leader`, twice | **Both failed, since terms rose.** Those were hand-backs to the narrow node, which had been found to limp several times and so rested for 25 s. 0.3.0 passed its one run. Left as it is. |

**A late leader was found later than in 0.3.0.** We ran both releases at the same time, on the same cores and with the same seed:

    holdfast chaos --faults late-leader,disk-hiccup,late-leader,pause-root,late-leader,narrow-leader,late-packets --threads 8 --computes 3 --ballast-mib 16

| | until the late node limped, about | the slowest section |
|---|---|---|
| 0.3.0 | 1, 1.5 and 1 s | 1.7 s |
| one verdict | 3, 6 and 10 s | 4.1 s, and 37 over 2 s |

In both, `status` had mostly stopped naming the node after 10 s, which chaos reports as a failure. We put that down to the machine's queues, which raise the standard.

One cause is that a single hiccup of 250 ms makes a grave trip 1 s for the next 20 to 40 s. A trip of 120 ms then counts for an eighth. In the simulator, a hiccup ten seconds earlier made the hand-over take 2.65 s in place of 0.55.
Ten trips of over 100 ms now always convict, and it takes 1.25 s (`a_late_machine_is_soon_found_after_a_hiccup`). That cannot explain 6 or 10 s. The last of those nodes was an heir, and each trip below the standard takes a quarter off the sum. **The comparison should be repeated.**

## Changed tests
Each of the first four ran under its own seed and five others.

| test | verdict |
|---|---|
| `leaders_are_handed_back_on_slow_disks_beside_a_writer`, `leaders_keep_their_homes_when_all_round_trips_leap` | As strict as before, and passed six of six. The writer ignored its sections' errors, and no longer does. |
| `and_its_sections_keep_the_bound_meanwhile` | As strict, but one seed failed, and so did four of 40 more, with up to 2.7 s. [Fixed](../bugs/slow-handover-fails.md): the slowest of the 40 is now 1.7 s. |
| `nor_does_one_that_is_near_the_threshold` | As strict, but one seed failed. [The bug is open again](../bugs/slight-loss-moves-homes.md): two of 40 onsets move homes. |
| `work_excuses_a_saturated_node_among_busy_ones_and_a_burst_but_no_fault` | As strict, by reading. Its cases are the same, and now go through the whole verdict. |
| `bad_spells_on_crowded_machines_convict_nobody` | Too weak: it had been loosened from no election to four, and did not look at the 2 s. Even so it failed under three of three other seeds. It demands none again, and is [an expected failure](../bugs/bad-spells-move-homes.md). |

`saturated_machines_that_stall_keep_the_bound` passed by 10 ms, with or without these fixes, and failed under two other seeds. Its demand is the same, and it is now marked as one that may pass.

Three more tests are new. One shows that an error names the root while that is missing, for a section and for a call. But 0.3.0 says the same of a section that has no stamp yet. So the case `error-names-the-root` has one, and fails there.
The third holds the death of a machine to the 2 s, where stolen time makes its followers wait longer.

## The late leader again, on cores of its own
`4bc8684b` and 0.3.0 each ran the first five of those faults once, on six cores that nothing else used. Both passed. The slowest section under a late leader took 1.06 s, against 0.97 s.
So the miss above takes crowded cores. There it is not explained, and was not run again after the fix.

## The timed tests beside the rest of `make test`
`programs_go_round_a_closed_port` and `the_promises_hold_through_the_operators_mistakes` missed the 2 s by up to 0.17 s in one full run of two. Both missed it within the same few seconds, on six cores of their own.
The first made 3,990 sections in its second fault there. Alone it made 24,000, and the slowest took 0.3 s, as with 0.3.0. So the other steps took most of its time; we did not find how. The timed tests now run last, and alone.
Nothing in them has changed. We have not ruled out that 0.3.0 bears such crowding better.

## The late leader on crowded cores, traced
This section is by the model that wrote [the fixes](../decisions/one-verdict.md#crowded-machines). Three clusters ran at the same time on four cores, beside eight busy loops, once each. The fixed one was a quicker, less optimized build.

    holdfast chaos --faults late-leader,disk-hiccup,late-leader,pause-root,late-leader,late-leader,disk-hiccup,late-leader,late-leader --threads 8 --computes 3 --ballast-mib 16 --seed 2

| | until the late node led nothing, in s | the slowest section |
|---|---|---|
| 0.3.0 | 0.78, 0.73, 0.70, 0.92, 0.77, 0.83 | 1.05 s |
| `1b1e4761` | 0.83, 1.29, 8.88, 0.86, over 10, 1.00 | 6.77 s |
| with the fixes | 0.85, 1.07, 0.77, 0.99, 0.85, 0.80 | 1.72 s |

`late-packets` after `narrow-leader` failed again on `1b1e4761`. The narrow node heard its accusers only now and then, so one limp came in four spells, and those counted as a relapse. It rested for 25 s, and the root preferred other leaders meanwhile.
So chaos took the cluster for settled, and the homes went back during the next fault. Spells with no work between them are now one limp (`the_spells_of_one_limp_are_no_relapses`), and the same run passed.

`cut-node` took 1.24 s at most in four faults on those cores, and 1.13 s with 0.3.0. Its 2.007 s did not recur, and is not explained.

**`narrow-leader` [missed the bound there](../bugs/narrow-leader.md#on-crowded-cores).**

## A second check: crowded machines and expiry
Another model that wrote none of the code ran release builds of 0.3.0 and `2e3cbe75`, at the same time and with the same seeds. They shared four cores with compilers, and mostly with busy loops.
No answer was wrong and nothing was lost. [`narrow-leader` is no worse than in 0.3.0](../bugs/narrow-leader.md#on-crowded-cores), as far as four seeds can tell.

### Both releases on starved cores
| fault | the slowest section of each run with 0.3.0, in s | with `2e3cbe75` |
|---|---|---|
| `late-leader` | 1.56 | 1.44 |
| `packet-loss`, `incoming-loss`, `outgoing-loss` | 0.60, 0.58, 0.83 | 0.60, 0.87, 0.78 |
| `kill-leader`, `kill-root`, `pause-leader` | 0.55, 1.02, 0.80 | 0.65, 1.34, 1.09 |
| `twin` | 1.19, 1.27, 1.15 | **2.53**, 1.29, 1.45 |
| the operator's six other mistakes | 0.74 at most | 0.92 at most |
| `closed-to-one` | **2.52**, 0.48 | **2.14**, 0.70 |
| `closed-beside-dead` | 1.15, 0.67 | **2.31**, 0.65 |

The misses came while four clusters, a fifth under an upgrade, four busy loops and a compiler shared those cores. So both releases [miss the bound](../bugs/load-causes-failover.md) when they are starved enough.
The case `throttled-leader-keeps-homes` held on those cores.

**A failover took 250 ms longer than in 0.3.0.** Followers mostly stood after 755 ms of silence, against 507. A node that waits for its core counts as saturated, and a saturated node always got 750 ms.
A crowded one now gets what 0.3.0 gave it, unless a host steals. That fix has a unit test, and has not run on real processes.

### An upgrade across an expiry
Three nodes of 0.3.0 were upgraded under nine programs of both releases. The new nodes' day took 15 s. Each program had eight threads of calls about one line, and four of sections with ids. Each call and each section counted in a word of its own.
Seven programs were cut off from their answers, and six of those also paused: from before the upgrade or after it, for 9 to 70 s. Meanwhile one node was killed, and then all. Another program kept asking for their outcomes.

Among 69,000 calls, none took effect twice, and none that failed took effect. Nothing that had committed was called aborted. The 24 calls and 7 sections in doubt that outlasted the day were "forgotten", and all had committed.
The program that was away for 9 s got all its answers. A program of 0.3.0 that wakes after `upgrade --finish` is refused, so its open calls wait until it is ended.

### A verdict by stolen time alone
We demanded that one peer also finds the node late, in place of the rule about crowded peers. In the real runs' logs, 92% and 94% of the verdicts had no accuser.
But `machines_that_lose_half_their_time_give_up_their_homes_once` then failed: nobody accuses a node that is merely busier, so both kept their homes, and the others made 192 sections a second in place of 212. So the rule stays.

We also replayed nine minutes of 250 machines' stolen time. The bar at two thirds was passed 298 times, and one at a half 78 times. So a higher bar among crowded peers would bring many elections back.
In nine of ten real verdicts the node ran for 5% of the time or less. We would next try demanding that it has real work.

### Changed tests
| test | verdict |
|---|---|
| five tests of outcomes that last, moved to level 2 | As strict there, but level 3 had lost their checks within the day: a failover, replaced replicas, a program that rejoins, and nodes that are full. Each now runs at both levels. |
| "forgotten" in the random runs | Too weak. A day from the try's beginning sufficed, even if its program was never fenced. It now also takes a day from the fence. |
| `bad_spells_on_crowded_machines_convict_nobody` | Too weak: the mark that lets it pass or fail also covered the part that is cured. A node that limps then failed it. That part proved [not to be cured](../bugs/bad-spells-move-homes.md), and is under the mark again. |
| `saturated_machines_that_stall_keep_the_bound` | Its demand was the same, but nothing held the cured part. An election now fails it. |
| `nor_does_its_onset` | Stricter, since it has lost its mark. |
| `results_that_nobody_fetches_are_bounded_and_none_is_dropped` | Its expected failure demanded room after a minute, which would break the promised day. It now demands no room then, and room after two days. That is right. |
| the timed tests run last | Their limits and faults are the same. The crowding that they have lost was no part of them, and the table above has it. Their mutex does nothing under nextest, where `scripts/test` gives each six cores. |

The case `robbed-leader-hands-over` began to fail on a busy machine, since stolen time no longer convicts among crowded peers. Its nodes now see no waits for a core. Its demands are the same, and it passes beside the same load.
**So a robbed machine among crowded ones keeps its homes** until its peers find it late.
