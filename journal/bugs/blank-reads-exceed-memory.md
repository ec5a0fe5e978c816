---
status: fixed
---
# blank-reads-exceed-memory: reads of unwritten pages took a node to twice its limit

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** Four million lookups of random unwritten pages took a node with a limit of 128 MiB and no data to 275 MiB.

**Cause.** Each home's feed kept up to 2²⁰ subscribed pages and 65,536 changes, whatever the budget, and nothing counted them.

**Fix.** The feeds of a node's leaders share an eighth of its budget. Beside that a home may have a subscription for each page in memory, which the 1.3 of the sizing rule covers.

**Test.** `reads_of_unwritten_pages_take_no_more_than_the_budget`, in the simulator's `bounds`.

**Cost.** Caches start over sooner if they hold many pages that are unwritten or cold: with the usual budget after 260,000 for a node, where it was a million for each home.
