---
status: fixed
---
# wide-doubt-freezes-slot

**How it showed.** In the simulator. A slot was to move while a try of over 8,192 ops was in doubt on it. The slot froze again and again, and sections on its other lines took 300 ms.

**Found by.** A second reader of the fix for wide-try-stalls-node, in the simulator.

**Cause.** A move remembers the try that outlasted a freeze, and does not freeze again while that is there. The search for that try missed the locks that are kept as a sorted list.

**Fix.** It looks at those too.

**Test.** `wide::a_slot_that_cannot_leave_for_a_very_wide_try_in_doubt_goes_on_serving`, which failed before. The list's unit test now compares this answer as well.

**Cost.** None.
