---
status: fixed
---
# idle-waiters-unpin-readers: one program's idle readers made other readers lose

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** Beside 1,200 threads that slept in `hf_wait_for_change`, another program's read-only try of 15 s lost, although it needed only 192 KiB of old versions.

**Cause.** A program lists 256 readers, and holds the horizon back for the rest. The root passed on only the stamps below the least horizon. So every later reader had only the undo records, which heavy writes push out in seconds.

**Fix.** From level 4 the root passes on every listed stamp that is over 0.4 s old, also above the horizon, and homes pin those. A program that holds the horizon back lists 256 more of its own, first those that are awake and under 30 s old. Dropping the sleepers instead would have made them lose when they read on.

**Test.** In the simulator's `versions`: `hundreds_of_snapshots_cost_no_other_programs_reader_its_versions` and `hundreds_of_idle_waiters_cost_no_reader_its_versions`.

**Cost.** Such a program's beats have up to 256 more stamps. One with over 512 readers that are awake on one lane still has only the undo records for the rest.
