# Open: a woken twin beside an empty or old disk, in a pair

**How it shows.** Of two nodes, node 0 hangs and is replaced under its name. The two acknowledge a write. Node 1 loses its disk, and the old node 0 wakes beside it while the successor is out of reach. They serve the state from before the write. This is what is left of `twin-beside-one-empty-disk`.

**Cause.** The twin has kept running, so it vouches for the empty disk.

**Why it is not fixed.** Take a second run, in which node 0 only pauses, and node 1 restarts with an empty directory meanwhile. Both nodes see exactly what they see in the first. That run has one bad disk and nothing lost, and `unasked-partner` demands that the pair goes on by itself. Only the operator could tell the two apart.
A pair that always waited beside an empty disk would not be safe either. If node 1's disk is from when node 0 hung, the second run is a plain restart with no bad disk, and every restart in a pair would need the operator.
For the same reason the storms still leave a twin asleep in just this state. With three voters, the third [is waited for](bug-twin-and-empty-disk.md).

**Test.** `absentees::a_woken_twin_and_an_empty_disk_in_a_pair_give_no_stale_answer`, marked as expected to fail, with an empty and with an old disk. `a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile` is the second run of each.

**How to avoid it.** Switch a replaced machine off for good, or run three nodes.
