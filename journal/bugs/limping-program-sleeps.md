---
status: fixed
---
# limping-program-sleeps: two ordinary losses cost five seconds

**Found by.** A model, in [its study of the slow sections on 64 machines](../runs/tail-on-fleet.md).

**How it showed.** On 64 machines with no fault, 3,654 sections of one cell took over 2 s, and the slowest 15.4 s. All but one had lost on the same line twice at most.

**Cause.** A program that takes itself to limp lets one try claim in 5 s, so that it does not set the pace of a busy line. Every section that had lost twice waited for that right, wherever it had lost.

**The fix.** It waits only if it was queued for a line, has lost on one three times, or is starved. On quiet lines another try holds up nobody. Never sleeping broke two tests of busy lines.

**Test.** `a_program_that_limps_does_not_sleep_for_lines_that_nobody_wants`.

**Cost.** None was seen in the simulator. It was not timed on real machines.
