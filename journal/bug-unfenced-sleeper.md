# unfenced-sleeper: a section outlived a pause of 10 s (partly open)

**How it showed.** A program was paused for 10 s with a section open, while one leader of the root after another was paused for a moment. It woke up, and the section committed.

**Found by.** The review of `b30b8ef7`, as the case `unfenced-sleeper`.

**Cause.** Only the root ended an epoch. It logs a silence in steps of half a second, and each new leader grants a second of grace. No leader lasted that long, so no fence came.

**Fix.** The compute node keeps time too (`Membership::note_touch`). When the root is heard after 4 s of silence, each try that was open for 4 s of it fails with `HF_FENCED` before it sends a prepare.
That covers a program that was cut off as well as one that was paused. The epoch goes on, so readers, backups and calls are not disturbed.

A prepare from before the silence may be waiting at a home for a sign of life, and any later prepare is one. So if a commit was under way, or had been given up, the compute node ends its epoch itself and joins anew.

To take away the root's grace would not do: a live program needs that time to find the new leader.

**Fix, for a program whose clock stood still.** Its clock now [counts a suspension](bug-late-fenced-write.md), but a hypervisor can still stop it. So each stamp brings a reading from every replica of the root that confirmed it
(`Membership::compare_clocks`). Two majorities share a replica. If all the shared ones have gained 4 s on the program since it asked for the earlier stamp, beyond half as much again as its own time, that was a long silence.
Counting from the ask, a slow link cannot look like that. A node's readings are its machine's uptime, so a restart of its process hides nothing.
If the shared ones have all rebooted, or none is shared because the root's members were replaced, nobody can tell how long it was. Then the tries that were open at the earlier stamp fail too.

**Still open.** No clock that the program can compare saw the pause. If every machine was stopped, this is to all of them the run in which none was, and no fix can exist. A machine that has rebooted, and shows within a few seconds the uptime that it showed before,
looks like one that was stopped. And a try that had no stamp before a reboot looks like the first of a program that was merely idle meanwhile, which has done nothing to be fenced for. The try commits. It is validated as ever, and no fence has been told to anybody. If a fence did come, it [holds](bug-suspended-program-commits.md).

**Test.** `fences::a_try_that_was_open_through_a_long_silence_does_not_commit_though_no_fence_came` and `fences::nor_does_one_whose_prepare_was_on_its_way`.
For a stopped clock, `fences::nor_does_one_whose_programs_clock_stood_still` and `fences::nor_does_one_if_the_roots_machines_rebooted_meanwhile`. For the rest, `fences::nor_does_one_if_every_clock_stood_still` and `fences::nor_does_one_that_had_read_nothing_by_then` are expected to fail.

**Cost.** A program cannot tell being cut off from an outage of the root. So after an outage of over 4 s, the writing tries that were open through it run again, and a program that was in mid-commit gets a new epoch.
Each answer to an ask for a stamp has a reading (wire version 38). If the clocks of a majority of the root jump ahead together, open writing tries run again. So does one that is open between two stamps whose only common replicas have rebooted.
