---
status: fixed
---
# salvage-obeys-restart: a salvage carried on the cluster's restart

**How it showed.** A cluster died during `restart`. Its salvage's nodes restarted in turn, and a `force` that looked just then advised leaving out a node whose disk was fine.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** The order is part of the root's state, which the salvage copies.

**Fix.** A salvage's node reports its turn as done, and keeps running.

**Test.** `salvage::a_salvage_does_not_carry_on_a_restart`.

**Cost.** `holdfast restart` restarts no node of a salvage.
