---
status: fixed
---
# steps-forget-the-commit

**How it showed.** In the simulator. A wide try on two homes was half enacted at home 0 when all lost power, and home 1 was salvaged from a replica that lacked its yes. Home 0, which had lost nothing, kept the first
quarter of its part and dropped the rest. Outside a salvage, a new leader kept the remaining lines locked for as long as it could not reach the other home.

**Found by.** A second reader of the fix for wide-try-stalls-node, in the simulator.

**Cause.** A step cut ops off the prepared try, and left no record that the try had committed. So a new leader settled it anew, and a lost vote aborted it.

**Fix.** A step marks the prepared try with its time (`Enacted::InPart`). That is its decision from then on, for this home and for any that asks.

**Test.** `wide::a_salvage_keeps_all_or_none_of_an_intact_homes_part` and `wide::a_new_leader_enacts_the_rest_while_the_other_home_is_away`. Both failed before.

**Cost.** A checkpoint of format 19 may hold the mark. Those of format 18 are read as before.
