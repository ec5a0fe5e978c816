---
status: fixed
---
# wait-for-readers: a planned step waited for long readers when it should not, and did not when it should

**How it showed.** In the simulator, in three ways, all in the wait that came with [reader-loses-at-hand-over](reader-loses-at-hand-over.md).

1. A leader whose turn it was to restart kept its home for a reader's sake, even after its link had turned lossy or its disk had hung.
2. Readers of 25 s overlapped, and each follower's disk stalled for 0.7 s every 10 s. The restart never came, though a minute was promised.
3. Of three nodes that restarted 6 s apart, the last handed over to the first, and an older reader got `HF_CONFLICT`.

**Found by.** A second reader of the fix for reader-loses-at-hand-over, in the simulator.

**Cause.**

1. A node names one reason to hand over, and resting came first, so it hid the others.
2. The minute bounded how long a successor must have been well, and not the wait.
3. A leader counted a reader's age from its own election.

**Fix.**

1. A node that rests and is in trouble says so, and waits for nobody.
2. A leader that is to restart or leave stops heeding readers a minute after it first had to go, even if it gave its turn back in between.
3. Each node remembers when it heard of the root's last stamps, whether or not it leads.

**Test.** In the simulator's `versions::`, `a_leader_that_waits_for_readers_hands_over_at_once_when_it_begins_to_limp` and `..._when_its_disk_hangs`,
`readers_hold_up_a_restart_for_a_minute_at_most`, and `a_leader_waits_for_a_reader_that_began_under_its_predecessor`. Each failed before.

**Cost.** After that minute the readers that are open may lose once. No format changed.
