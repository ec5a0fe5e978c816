# cut-ends-repair: `force` takes a cut for the end of a repair (open)

**Found by** a model reading the fix of [force-meets-handover](bug-force-meets-handover.md), and staged by the model that made that fix.

**How it shows.** In a salvage, the only node that has some pages intact is cut off from the other two, but answers the operator. The root keeps its majority. `force` says that those pages are damaged on every disk that answers, and forces the home on without them. The cluster's own directories are unchanged, so a new salvage can get them.

**Cause.** `force` [waits until no repair has got further for 5 s](bug-force-outruns-repair.md). It does not ask whether the replicas can reach each other.

**Why it is open.** It was found late, and no fix was tried. `force` could refuse while a damaged replica does not hear a node that answers.

**Test.** The case `cut-ends-repair`. It is expected to fail.
