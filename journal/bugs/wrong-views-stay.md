---
status: fixed
---
# wrong-views-stay: the nodes keep views from a wrong replica of the root

**Closed** by the rules in [halting](../decisions/halting.md). Its test is now in the simulator's `disks::halts`. The rest of this entry is from before.

**How it shows.** A replica of the root differs under good checksums, and leads. Its node dies just as it is outvoted, or is emptied or removed before that. A restarted member is then not admitted by a leader whose view came from that replica.
A restart of the nodes, one at a time, cures it.

**Found by.** The author of the fix for [dispute-never-admits-newcomer](dispute-never-admits-newcomer.md), by reading. It was then staged in the simulator.

**Cause.** Only the outvoted replica's node asks the root to hand out the whole view, and it does not write that down. Nothing else compares the nodes' views with the root's.

**Left to try.** Each answer of the root could carry a checksum of the view. Every node would then sum the whole view at each change.

Two smaller cures were considered, and not built. Writing the request down does nothing for a node that is emptied or removed. Handing out the whole view whenever the root
elects a leader or copies a replica would cover those, but changes every healthy cluster, and the root would not know the last version that the wrong replica handed out.

**Test.** `disks::suspects::views_from_a_wrong_root_are_replaced_though_its_node_dies_at_once`, in the simulator. It is expected to fail.
