---
status: fixed
---
# long-beat-never-ends: a node that had lost its homes kept its long beat

**Found by** running the staged tests under other seeds. `a_long_beat_lasts_as_long_as_the_load_and_a_failover_in_it_loses_nothing` failed under one of five.

**How it showed.** Ten seconds after the load had ended, one node still began its rounds a millisecond apart.

**Cause.** A node is busy while the moving mean of its open tries is above a threshold for each home that it leads. With no home that threshold is zero, and the mean never quite falls to zero.

**Fix.** A node that leads no home is not busy. That has always held for one that never led any.

**Test.** `a_long_beat_ends_when_the_node_ceases_to_lead`.
