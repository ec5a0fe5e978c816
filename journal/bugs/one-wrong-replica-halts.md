---
status: open
kind: crashes
summary: One replica that differs halts its group for good, even beside two that agree.
workaround: Restore a backup, or salvage.
tests: [`two_replicas_that_agree_go_on_beside_one_that_differs`](../../testing/sim/tests/suite/disks/halts.rs)
---
# one-wrong-replica-halts: one replica that differs stops its group for good (open)

**Found by** a model reading the journal.

**Cause.** A group [halts](../decisions/halting.md) when its replicas differ under valid checksums, even if two of three agree. At the root, that ends the cluster. Only a salvage or a restore goes on from there.

**Why it is open.** Letting the majority win could destroy the only right copy, which is why groups halt. Two other rules were weighed, and not built:

| rule | what is wrong with it |
|---|---|
| Only the odd replica halts, and keeps its files. | If the other two are a wrong replica and its copy, they go on giving wrong answers, and commits build on those. The right files are then of no use. |
| The same, but only if neither of the two has taken a copy or a repair since all three last agreed on that page. | Each replica would have to keep that on its disk, for each page. And a leader can send one wrong entry to a single follower, which then agrees with it without any copy. |

**Test.** `two_replicas_that_agree_go_on_beside_one_that_differs`. It is expected to fail.
