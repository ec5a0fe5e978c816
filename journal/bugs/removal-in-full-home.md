---
status: fixed
---
# removal-in-full-home: with the nodes full, an ordered map could not be emptied

**How it showed.** With the nodes' memory full, 76 of 800 removals from a map that a load had built got `HF_NO_SPACE`. So did over 100 of 12,000 where the last leaf was wide.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** A removal that merges or evens out nodes [needs no new block](removal-needs-room.md), but may write pages that the homes do not hold: a load saves no page of zeros, and a wide leaf has no entries in the heap.

**Fix.** If a full home refuses a try that has reshaped a map, the section loses that try, and the next only takes its entries out. A later removal merges what is left.
A home could instead set the pages that a try frees against its new ones. But it keeps freed pages for readers, and the two may be at different homes.

**Test.** [`removal-in-full-home`](../../testing/cases/cases/removal-in-full-home.py).

**Cost.** One more try for such a section. One that is run by hand sees a conflict.

**A regression: empty-leaves-overflow-stack.** A model that tested this fix emptied a large map in a full node, and the program's stack overflowed. A removal merged the empty leaves that were left by calling itself once for each.
It now loops, and merges 256 at most. [`empty-leaves-overflow-stack`](../../testing/cases/cases/empty-leaves-overflow-stack.py) shows it.
