---
status: fixed
---
# stale-dispute-stalls-repair: a dispute that was over kept a busy home's replica damaged

**How it showed.** A home of three was in dispute. One node went down, and the other two ended the dispute and served a steady load. The node came back with half of a checkpoint of 100 MiB damaged.
It was not repaired while the load lasted, so the home had no replica to spare. It was healthy 3 to 8 s after the load stopped. No read was wrong.

**Found by.** A model that tested the fix for [bad-bit-costs-right-side](bad-bit-costs-right-side.md), on real processes. That fix brought it in.

**Cause.** The node's disk still told of the dispute, so it kept its draft and fetched the lost pages, though the home was led. Its peers had trimmed the entries that would make those fit.
But after each fetch they had a newer state to offer, so it tried again, and never came to have done what it could. Until then a damaged replica heeds nothing but repairs. So it dropped the leader's word that the dispute was over.

**Fix.** A damaged replica that is about to fetch from a led home stops keeping out, in a dispute too, as it did before that fix. While it knows of a dispute it still takes no copy and no entries from appends, and goes on fetching.

**Test.** `disks::suspects::a_damaged_replica_that_has_missed_the_end_of_a_dispute_is_repaired_while_the_home_is_busy`. On real processes, the case above is now healthy 5 s after the node starts, under the load.

**Cost.** None known.
