---
status: limit
kind: clocks
summary: A section commits although it was open through a pause of 10 s, if a hypervisor stopped the program's clock, and those of the first majority of the root to answer after it. With cells one of those is enough, if the program has not read the others since they booted. If it already had its stamp and was committing, the clocks of its homes' leaders take the root's place. Its reads are validated as ever.
workaround: Do not stop a virtual machine with a section open.
tests: [`nor_does_one_if_every_clock_stood_still`](../../testing/sim/tests/suite/fences.rs), [`nor_does_one_if_a_relay_has_never_passed_that_clock_on`](../../testing/sim/tests/suite/fences.rs), [`nor_does_one_that_had_its_stamp_if_its_homes_leader_stood_still`](../../testing/sim/tests/suite/fences.rs), [`nor_does_one_that_had_its_stamp_if_its_homes_majority_stood_still`](../../testing/sim/tests/suite/fences.rs)
---
# unfenced-sleeper: a section outlived a pause of 10 s (partly open)

**How it showed.** A program was paused for 10 s with a section open, while one leader of the root after another was paused for a moment. It woke up, and the section committed.

**Found by.** The review of `b30b8ef7`, as the case `unfenced-sleeper`.

**Cause.** Only the root ended an epoch. It logs a silence in steps of half a second, and each new leader grants a second of grace. No leader lasted that long, so no fence came.

**Fix.** The compute node keeps time too (`Membership::note_touch`). When the root is heard after 4 s of silence, each try that was open for 4 s of it fails with `HF_FENCED` before it sends a prepare.
That covers a program that was cut off as well as one that was paused. The epoch goes on, so readers, backups and calls are not disturbed.

A prepare from before the silence may be waiting at a home for a sign of life, and any later prepare is one. So if a commit was under way, or had been given up, the compute node ends its epoch itself and joins anew.

To take away the root's grace would not do: a live program needs that time to find the new leader.

**Fix, for a program whose clock stood still.** Its clock now [counts a suspension](late-fenced-write.md), but a hypervisor can still stop it. So each stamp brings a reading from every replica of the root that confirmed it
(`Membership::compare_clocks`). Two majorities share a replica. If all the shared ones have gained 4 s on the program since it asked for the earlier stamp, beyond half as much again as its own time, that was a long silence.
Counting from the ask, a slow link cannot look like that. A node's readings are its machine's uptime, so a restart of its process hides nothing.
If the shared ones have all rebooted, or none is shared because the root's members were replaced, nobody can tell how long it was. Then all open tries fail too.

**Fix, for what that comparison missed.** Four pauses still passed, the last two of them found by reading it again:
- The machines rebooted, and showed the uptime that they had before. A reading now names its boot, by the kernel's boot id.
- They rebooted before the try had a stamp. Such tries were spared, so as not to fail the first try of a program that had been idle through the reboot.
- The program had been idle for a minute. The allowance for drift is half of the time since the last stamp, and hid the pause.
- The program had never had a stamp, so there was nothing to compare with.

The last three have one cure. A program takes a stamp as it attaches, and another whenever its last is 4 s old. So an idle one has seen a reboot before its next try begins, and no try needs to be spared.

**Fix, for a replica whose clock stood still with the program's.** All shared replicas had to have gained, so one such clock hid the pause. Now one that has gained is enough (`Membership::compare_clock`).
That alone would miss two stamps that share only the stopped replica. So the program keeps the last reading of every replica, and for one ask a second it also reads the answers that come after the majority's. No message is added or moved.
The first version took the reading in a relay's answer for the leader's, and failed tries in calm runs with cells. Three tests in `seeds::` showed that.

**Fix, for a pause that the allowance for drift hid.** A tester on real processes found two more, with only the program's clock stopped. An outage of 20 s hid a pause of 10 s that followed it, and 3.7 s of idleness hid one of 5.5 s.
A reading that is as new as the last stamp now gets no allowance beyond the 4 s. It is old only after an outage, where a false alarm costs a retry.
Older readings kept the allowance, and so hid a pause if only a stopped replica confirmed both stamps. Another tester showed that on real processes too. Now there is no allowance: clocks that differ by 100 parts in a million take eleven hours to drift by 4 s.

**Fix, for a running clock that had never been read.** A replica that is new to the program, or has rebooted, shows nothing at its first reading. Beside it, one stopped clock still hid the pause.
The first attempt failed the open tries whenever a stamp had such a replica, and was run both with and without ending the epoch. It closed the gap, but failed tries with no fault at all: whichever replica is the slowest to answer is new when it first makes a majority.
`a_program_that_was_idle_through_a_reboot_commits_its_next_try` failed, and so did `a_live_programs_prepare_is_refused_from_the_moment_of_its_fence`, which has cells.

So such a stamp now waits for the other replicas, until the ask is repeated (`Stamper::handle_reply`). The open tries fail only if no majority answers whose clocks can all be compared.

**Fix, for a fence that was none.** An idle program read a replica's clock 1.4 s after it had jumped, and a try that began after the fault ended in `HF_FENCED`. A seed of `single_faults_keep_their_bounds_after_a_replacement` showed that.
A try that only the replicas' clocks cast doubt on now fails with `HF_CONFLICT`. It is still `HF_FENCED` if the program's own clock saw the silence, or if the program was in mid-commit and gave up its epoch.

**Still open, and no fix can exist.** The clocks of the program and of a majority of the root all stood still, and that majority answers first. To all of them this is the run in which nothing was stopped and the other replicas are dead, and in that run the try must commit.
It is validated as ever, and no fence has been told to anybody. If a fence did come, it [holds](suspended-program-commits.md).
A clock that ran hides the pause likewise if it has lost as much since it was last read, or if the only answer that the program ever had from it was itself held up across the pause.

**Still open, in mid-commit.** A tester on real processes paused everything just after the root had answered a committing program's ask for a stamp. Only the clocks of the program and of one node stood still, and the try committed in 10 runs of 10.
The simulator shows the same if that node leads the try's home. The stamp's readings are from before the pause, so only the leader's check of the prepare's age is left.

If a majority of the home stood still, with its leader, no fix can exist. Take two runs, which are the same until the root has sent the last answer that the commit waits for.
In the first, all are then paused for 10 s, the clocks of the program and of that majority stand still, and whatever the others send after waking is slow to arrive. In the second nothing is paused, and the others are just as slow.
The program and that majority read the same clocks and get the same messages in both. The second run has no fault and no rival, so the try must commit, and it needs nobody else for that. So it commits in the first too.
One more ask of the root only moves the pause to after that answer. To wait for every replica would let one dead node stop the home.

That argument does not cover a leader that stood still alone, which is the tester's case. The commit needs a follower, whose clock saw the pause. But a follower appends whatever its leader has logged, and has no say in a vote.
To give it one, followers' readings would have to travel with the log's messages, and a vote would have to be revocable after it is logged. That changes the protocol of every commit, and was not tried.

**Still open, with cells.** A relay passes on the readings of its first majority, and does not know which clocks each program has read. So the program has no further answer to wait for, and one stopped replica hides the pause if the others of that majority are new to it.
To fail the tries there is the first attempt above. It breaks the promise that sections conflict only on one line: a lone program would lose a try in a calm run, whenever its relay's majority first has another replica. In mid-commit it would lose its epoch.
To ask the replicas past the relay would have every program connect to the root, which is what cells are there to prevent.

**Test.** `fences::a_try_that_was_open_through_a_long_silence_does_not_commit_though_no_fence_came` and `fences::nor_does_one_whose_prepare_was_on_its_way`.
For a stopped clock, `fences::nor_does_one_whose_programs_clock_stood_still` and `fences::nor_does_one_if_the_roots_machines_rebooted_meanwhile`. 
For the four, `nor_does_one_if_the_rebooted_machines_show_the_uptime_that_they_had`, `nor_does_one_that_had_read_nothing_by_then` and `nor_does_one_of_a_program_that_had_been_idle`, with `a_program_that_was_idle_through_a_reboot_commits_its_next_try` for the harmless run.
For one stopped replica, `nor_does_one_if_one_replicas_clock_stood_still_too` and `nor_does_one_if_that_replica_alone_confirmed_both_stamps`, with `a_jump_of_one_replicas_clock_costs_a_program_one_try_at_most` for the price. For the allowance, `nor_does_one_whose_last_stamp_was_old` and `nor_does_one_if_that_replica_alone_was_heard_before_and_after`.
For a new clock, `nor_does_one_if_the_running_clock_was_never_read_before`, with `a_replica_that_is_heard_for_the_first_time_costs_no_try` for the harmless run. For the status, `a_jump_that_is_read_late_is_not_reported_as_a_fence`.
`fences::nor_does_one_if_every_clock_stood_still` and `nor_does_one_if_a_relay_has_never_passed_that_clock_on` are expected to fail.
So are `nor_does_one_that_had_its_stamp_if_its_homes_leader_stood_still` and `nor_does_one_that_had_its_stamp_if_its_homes_majority_stood_still`. In `nor_does_one_that_had_its_stamp` the home's clocks run, and the try fails.

**Cost.** A program cannot tell being cut off from an outage of the root. So after an outage of over 4 s, the writing tries that were open through it run again, and a program that was in mid-commit gets a new epoch.
Each answer to an ask for a stamp has a reading (wire version 38). If the clock of one replica of the root jumps ahead by over 4 s, every program's open writing tries run again, once, and a program that was in mid-commit gets a new epoch. That happens when the program next reads that clock, which with cells can be much later.
A replica that is paused between reading its clock and answering an ask can look like that too. A try also runs again if it is open between two stamps whose only common replicas have rebooted.
So can one whose clock has drifted ahead by 4 s since the program last read it.
A stamp whose first majority has a new or rebooted replica waits for another answer, at most until the ask is repeated. If none comes, the cost is that of a jump, once for each such replica.
A reading has up to five more bytes. An attach needs a majority of the root to answer, and an idle program asks the root's replicas for a stamp every 4 s.
