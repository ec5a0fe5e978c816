# Versions live only in the leader

*Since then, [every replica keeps them](../bugs/reader-loses-at-hand-over.md). The rest still holds.*

**The problem.** Sections conflict by 64-byte line however slow they are, and read-only sections read the past for
30 s without blocking anybody. The starting design used one chain of undo diffs for both, on every replica.

**Why we split it.** A chain gets trimmed, and a slow writing try that outlives it could only be failed, which breaks
"conflict only on the same line". A time for each line is exact for ever, costs one cache miss, and takes 512 bytes
for a page that was written in part. Only the leader keeps it, so that is 4% of a node's data rather than 12.5%.

Undo records are leader-only too. The contract lets a failover fail a try, so followers just copy bytes and note one
time for each page. That time lets readers of unchanged pages, such as the road graph, carry on across a failover.

**Which old versions to keep.** A home hears of a new reader a couple of beats late, so it must keep everything
newer than the root's horizon, about 0.2 s of writes. Readers that are still open after that are few, and are
pinned: a line's image is kept the first time that it changes, so a long reader costs at most one copy of the data
rather than 30 s of writes. Past the memory budget the oldest readers lose, as the contract allows.

**Adds.** They are decided out of time order, so their undo records are differences. We tried on paper to turn them
into before-images by patching later records; with 625 adders on one counter that walks hundreds of records for each add.
