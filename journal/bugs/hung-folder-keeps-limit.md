---
status: fixed
---
# hung-folder-keeps-limit: a hung folder kept programs slowed down

**Found by** a model that tested the operator's tools of 0.4.0 from outside.

**How it showed.** The folder hung while the limit on writes was on. 45 s later a program still made 20 sections a second, in place of 1,000.

**Cause.** The command renewed the limit with every order, whatever the jobs reported.

**Fix.** It lifts the limit while no job has moved for 10 s, as for a single file, and sets it again when one does. That may cost a further pass.

**Tests.** `a_standstill_of_all_nodes_bars_none_and_lifts_the_limit_on_writes_until_one_moves`.
