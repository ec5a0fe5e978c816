---
status: fixed
---
# cancel-loses-to-restart: `restart --cancel` right after `restart` was refused

**How it showed.** The cancel said that another command had given an order, and the restart went on.

**Found by.** A model that tested the fix for [cut-off-before-order](cut-off-before-order.md), on real processes.

**Cause.** Each command waited 0.3 s between its first look and its order, for the views to catch up. So the restart's order came in the middle of the cancel's wait.

**Fix.** A cancel gives an order in any case, and the root ignores one that rests on an old view, so it need not wait. It orders at its first look, and again after the 0.3 s, for a restart that was slower to take its own first look.

**Test.** `a_cancel_is_ordered_sooner_than_a_restart_can_be`, among the tests of the commands. It fails without the fix.

**Cost.** A cancel gives two orders. It is still refused if the restart's order is logged in the round trip between its look and its own, or between its two orders: it cannot tell that restart from a later one.
