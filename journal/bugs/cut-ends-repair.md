---
status: fixed
---
# cut-ends-repair: `force` takes a cut for the end of a repair

**Found by** a model reading the fix of [force-meets-handover](force-meets-handover.md), and staged by the model that made that fix.

**How it shows.** In a salvage, the only node that has some pages intact is cut off from the other two, but answers the operator. The root keeps its majority. `force` says that those pages are damaged on every disk that answers, and forces the home on without them. The cluster's own directories are unchanged, so a new salvage can get them.

**Cause.** `force` [waits until no repair has got further for 5 s](force-outruns-repair.md). It does not ask whether the replicas can reach each other.

**Fix.** Each status lists the peers that the node has just heard. The 5 s count only while each damaged replica and the group's other hosts that answer hear each other. After 30 s with no progress beside such a cut, `force` refuses and names the two nodes.
Nodes that share a machine in a cluster of several, and those that have left the group, are not probed, so a cut to those is not seen.

A model reading that fix found four more ways to the same loss, which the fix had not made:

| how | cause | fix |
|---|---|---|
| With no fault, a lender ends its own repair, and so its loans. Or a cut of 3 s ends a fetch. | The fetch began anew, and counted as vain until it had passed the last one. | One new beginning counts after a link's first cut, and after each change in what any replica lacks. |
| The lender is paused. | A silent node was no cut. | It is one, if it answered before the wait. |
| `--moved` has spread one machine's nodes over several. | They were taken for unprobed. | They probe each other, so they count. |
| Behind the first two | Of equal logs, that on the highest node was chosen, even beside a whole one. | The fewest lost pages decide. |

A third model then found that these fixes had made `force` wait for ever: beside a dead node, each vain fetch counted anew. Now a link excuses only one, and the root's return does not put off the refusal. The case is `force-waits-for-ever`.

**Cost.** That refusal, also beside an empty node, or on a link that keeps falling silent for half a second. Where damage remains, `force` waits for one more vain fetch.

**Test.** The case `cut-ends-repair`, with a cut and with a pause, each of which fails without its fix; and `of_equal_logs_the_least_damaged_is_forced_on`. The case also demands that nothing is given up once the link is mended. The reader's scripts for the short cut, for no fault and for `--moved` now hold too, but were not kept.

**Since replaced.** The fix of [second-cut-ends-repair](second-cut-ends-repair.md) deleted these rules about cuts and progress. The cases remain.
