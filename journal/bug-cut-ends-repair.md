# cut-ends-repair: `force` takes a cut for the end of a repair

**Found by** a model reading the fix of [force-meets-handover](bug-force-meets-handover.md), and staged by the model that made that fix.

**How it shows.** In a salvage, the only node that has some pages intact is cut off from the other two, but answers the operator. The root keeps its majority. `force` says that those pages are damaged on every disk that answers, and forces the home on without them. The cluster's own directories are unchanged, so a new salvage can get them.

**Cause.** `force` [waits until no repair has got further for 5 s](bug-force-outruns-repair.md). It does not ask whether the replicas can reach each other.

**Fix.** Each status lists the peers that the node has just heard. The 5 s count only while each damaged replica and the group's other hosts that answer hear each other. After 30 s with no progress beside such a cut, `force` refuses and names the two nodes.
Nodes of one machine, and those that have left the group, are not probed, so a cut to those is not seen.

**Cost.** That refusal, also on a link that keeps falling silent for half a second.

**Test.** The case `cut-ends-repair`, which fails without the fix. It also demands that nothing is given up once the link is mended.
