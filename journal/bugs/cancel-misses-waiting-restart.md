---
status: fixed
---
# cancel-misses-waiting-restart: `restart --cancel` missed a restart that still waited

**How it showed.** `restart` waited for a dead node. `restart --cancel` said that no more nodes would restart. The node returned, and all restarted.

**Found by.** A model that tested the fix for [chaos-restart-race](chaos-restart-race.md), on real processes.

**Cause.** A cancel that found nobody restarting gave no order, so the waiting command was not overtaken.

**Fix.** A cancel always gives an order, even an empty one.

**Test.** `a_cancel_reaches_a_restart_that_still_waits_for_health`, among the tests of the commands. It fails without the fix.

**Cost.** A cancel also overtakes any other command that has yet to give its order. A `restart` that is paused while it waits may still give its own after its `--timeout`, unless another has come between.
