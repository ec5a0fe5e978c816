# node-memory-snapshot: a node is put back to a snapshot with its memory (open)

**How it shows.** Node 2 is cut off, and nodes 0 and 1 confirm a write. Node 1's machine is put back to a snapshot from before, with its memory. Node 0 dies, and the cut heals. Nodes 1 and 2 elect a leader, and the write is gone.

**Cause.** It is the same process, still admitted, and has forgotten what it acknowledged. Only a peer that saw it go on can tell it so.

**Why no fix can exist.** Take a second run, in which node 1 is paused and cut off at the moment of the snapshot, and resumed when node 0 dies. Nodes 1 and 2 have the same memories and disks, their clocks have leapt alike, and their links to node 0 break alike.
A pause and then a death must not stop two live nodes of three: that is [dismissed-majority](bug-dismissed-majority.md). So a node cannot give up its admission merely because all its links broke, or because time has leapt.
Some hypervisors tell a guest that it was put back, by a generation id. That would help only on those, and could not be tried without virtual machines.

**Test.** In `testing/sim/tests/suite/limits.rs`: `a_node_that_is_put_back_with_its_memory_loses_no_write`, marked as expected to fail, and `a_node_that_was_paused_makes_a_majority_with_one_that_was_cut_off`.

**How to avoid it.** Boot a node's machine from a snapshot, and do not resume it. It then counts as one old disk, which a group of three bears.
