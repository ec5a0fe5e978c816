---
status: fixed
---
# suspended-program-commits: a program that was fenced 7 s ago committed

**How it showed.** In the simulator, a program's machine was suspended for 10 s with a section open, and its clock stood still. It was fenced. It woke up and committed, at a home that could not hear the root.

**Found by.** A second reader of the fixes to fences, in the simulator.

**Cause.** The home found the prepare old, and asked the program whether its epoch lived. The program goes by whether its stamp is under a second old, and by its own clock that was so.

**Fix.** A program echoes a reading only after a stamp that it asked for later, and the answer to that tells of the fence. Its own clock has no part in it. See [late-fenced-write](late-fenced-write.md).

**Test.** `fences::a_program_whose_clock_stood_still_through_its_fence_commits_nothing`.

**Cost.** As there.
