# suspended-program-commits: a program that was fenced 7 s ago committed

**How it showed.** In the simulator, a program's machine was suspended for 10 s with a section open, and its clock stood still. It was fenced. It woke up and committed, at a home that could not hear the root.

**Cause.** The home found the prepare old, and asked the program whether its epoch lived. The program goes by whether its stamp is under a second old, and by its own clock that was so.

**Fix.** The program compares each reading of a home's clock with the last one (`Router::compare_clocks`). If that has gained over a second on its own clock, or is another node's, no stamp that it has asked for so far
counts as young. The root's answer to the next ask tells of the fence. A wrong suspicion costs one stamp, and no try.

A home of which the program has never had a reading gives nothing to compare. It takes a try that only writes there, and commits before the first answer to a beat after the pause. That was not staged, and is part of [late-fenced-write](bug-late-fenced-write.md).

**Test.** `fences::a_program_whose_clock_stood_still_through_its_fence_commits_nothing`.

**Cost.** One more round trip to the root for the commits that are waiting when a home changes its leader.
