# late-fenced-write: a prepare is accepted just after its fence (partly open)

**How it showed.** A program left with a prepare on its way, and was fenced at once. For 2 s, a home that had not heard of that accepted the prepare.

**Cause.** The news of a fence takes time to reach a home. Until then the home goes by the prepare's age and its lease. That orders the write before the fence, but does not reject it.

**Fix, for a program that leaves.** One that has a commit or a call on its way no longer tells the root. It is fenced after 3 s of silence, like one that crashed, and by then every home refuses the prepare for its age.

**Still open.** A fence can fall on a program that is alive and has just sent a prepare: its beats are lost while its stamps get through, or a copy of it leaves or is found out.
A home whose clock stands still also takes any prepare for young. The write is then applied after the fence, though only if no try that began after the fence has looked at that home.

Two cures were weighed.

- The root stops the epoch's stamps, waits until all its prepares are too old, and only then tells of the fence. A stamp serves for 1 s and an echo for 2 s, so the fence would come 6 s after a crash, and 5 s are promised.
- A home accepts nothing without the root's word from after the prepare came. Each commit would take one more round trip, and a home that cannot hear the root would stop serving, against P5.

**Test.** `fences::a_program_that_leaves_in_mid_commit_is_not_fenced_while_its_prepare_can_be_accepted`. For the rest, `fences::a_prepare_is_refused_from_the_moment_of_its_fence` is expected to fail.

**Cost.** A program that detaches in mid-commit, or after an `HF_UNKNOWN`, stays in `status` for 3 s more.
