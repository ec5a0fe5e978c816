# unfenced-sleeper: a section outlived a pause of 10 s (partly open)

**How it showed.** A program was paused for 10 s with a section open, while one leader of the root after another was paused for a moment. It woke up, and the section committed.

**Cause.** Only the root ended an epoch. It logs a silence in steps of half a second, and each new leader grants a second of grace. No leader lasted that long, so no fence came.

**Fix.** The compute node keeps time too (`Membership::note_touch`). When the root is heard after 4 s of silence, each try that was open for 4 s of it fails with `HF_FENCED` before it sends a prepare.
That covers a program that was cut off as well as one that was paused. The epoch goes on, so readers, backups and calls are not disturbed.

A prepare from before the silence may be waiting at a home for a sign of life, and any later prepare is one. So if a commit was under way, or had been given up, the compute node ends its epoch itself and joins anew.

To take away the root's grace would not do: a live program needs that time to find the new leader.

**Still open.** The program's own clock stands still through the pause, as a suspended machine's may, and the root keeps failing over or is away for all that time. The try commits. It is validated as ever, and no fence has been
told to anybody, so no answer is wrong. If a fence did come, it [holds](bug-suspended-program-commits.md).

Neither end has a clock that saw the 10 s. The homes' readings show the gap only if a home has kept its leader, and look the same when a message has waited on a narrow link. To fail tries on that evidence would fail healthy ones.
To count the root's terms would miss a root that was away. If all nodes restart meanwhile, only a wall clock could tell, and none is trusted. None of these was built.

**Test.** `fences::a_try_that_was_open_through_a_long_silence_does_not_commit_though_no_fence_came` and `fences::nor_does_one_whose_prepare_was_on_its_way`.
For the rest, `fences::nor_does_one_whose_programs_clock_stood_still` is expected to fail.

**Cost.** A program cannot tell being cut off from an outage of the root. So after an outage of over 4 s, the writing tries that were open through it run again, and a program that was in mid-commit gets a new epoch.
