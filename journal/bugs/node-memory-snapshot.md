---
status: limit
kind: memory-snapshots
summary: A confirmed write is gone, if a node is resumed from a snapshot with its memory while cut off from all who saw it go on, and its kernel's log does not tell it of a new VM generation id in time.
workaround: Boot a node's snapshot. Do not resume it.
tests: [`a_node_that_is_put_back_with_its_memory_loses_no_write`](../../testing/sim/tests/suite/limits.rs)
---
# node-memory-snapshot: a node is put back to a snapshot with its memory (open)

**How it shows.** Node 2 is cut off, and nodes 0 and 1 confirm a write. Node 1's machine is put back to a snapshot from before, with its memory. Node 0 dies, and the cut heals. Nodes 1 and 2 elect a leader, and the write is gone.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L13.

**Cause.** It is the same process, still admitted, and has forgotten what it acknowledged. Only a peer that saw it go on can tell it so.

**Why no fix can exist.** Take a second run, in which node 1 is paused and cut off at the moment of the snapshot, and resumed when node 0 dies. Nodes 1 and 2 have the same memories and disks, their clocks have leapt alike, and their links to node 0 break alike.
A pause and then a death must not stop two live nodes of three: that is [dismissed-majority](dismissed-majority.md). So a node cannot give up its admission merely because all its links broke, or because time has leapt.

**What was done.** Many hypervisors change a generation id when they resume a snapshot, and Linux from 5.18 on notes that in its log. A node that may read `/dev/kmsg` now watches for that line, and starts afresh, as one old disk.
The systemd unit gives the node no capability and no devices. But the right is checked only at the opening, so the unit has systemd open the log, as the node's standard input. The node gains the text of the kernel's log, and nothing else.
In a container without that device the unit fails to start until two lines are taken out. The hand-over was tried with the real device and a node that ran as `nobody` with no capability, but not under systemd, whose source (252) opens the input before it drops any right.
A first version listened for a device event, which needs no privilege. But Linux had that event only in 6.8, and took it out again in 6.9, so it would never have come.
The news comes a moment after the machine resumes, and the node looks once a millisecond, so it can still act on what reaches it in between. It was tested with a socket that stands in for the kernel, and never on a machine that was really resumed.
It costs a system call each millisecond in a busy node, and a restart after a resume that lost nothing.

**Test.** In `testing/sim/tests/suite/limits.rs`: `a_node_that_is_put_back_with_its_memory_loses_no_write`, marked as expected to fail, and `a_node_that_was_paused_makes_a_majority_with_one_that_was_cut_off`. With the id: `a_node_that_is_told_that_it_was_put_back_loses_no_write`, and the node's own `a_node_starts_afresh_when_the_kernel_announces_a_new_generation`. For the unit, `the_systemd_unit_hands_the_node_the_kernels_log`.

**How to avoid it.** Boot a node's machine from a snapshot, and do not resume it. It then counts as one old disk, which a group of three bears.
