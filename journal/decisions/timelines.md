# Timelines: a stamp is no identity

**The problem.** When every node is put back to a snapshot, stamps, terms, epochs and the view's versions recur. A snapshot or a try that stayed open [read both pasts](../bugs/go-back-attached.md).
Three signs of going back had been tried in the program. Two missed it, and the third also fired at each break of the program's own network.

**When to draw an id.** The first plan was one for each recovery election of the root. That fails, as the model shows, if the winner is deposed before it has logged anything, and its successor comes by an ordinary election.
So the rule goes by the log. A leader whose own process the log has not registered draws one. That also spares the recovery elections which a survivor wins.

**How it travels.**

| option | cost | verdict |
|---|---|---|
| In the greeting, as histories are | nothing for each message | A node learns the id after it has greeted, so every link would be made twice. The simulator has no greetings, and would have tested none of it. |
| A wrapper around each message | an allocation, or new flat encodings of the five hot messages | Not built. |
| **In the voucher** | five bytes for each request and answer, and one comparison at each end | Chosen. Every stamp, request and answer has a voucher already. A program's was as long as its latest stamp was ahead, but only its remainder matters, and that leaves the high bits free. |

A cluster pays the bytes only after its first full restart. A timeline from the founding or from `upgrade --finish` on would have ended the snapshots of running programs, and protects nothing more: the restart after going back draws one anyway.

**What the program does.**

- *Clear the cache.* A try may be inserting a page of the old timeline just then, on its own thread, and the latest stamp, voucher and lease only rise. So each timeline has its own cache, which a try holds through its slot map at no further cost.
- *Always take a new epoch.* That would have reused the fence's code, but a restore gets no second epoch, and a short power loss would fence every program. So the epoch stays if the new view has the same holder for it.
- *Take a lower epoch if that is lost.* The program's ids would recur, and its questions about an epoch that the root has not reached are never answered. So the root skips epochs, one in each change, since a root of one voter counts on that bound when it recovers.
- *Keep the votes.* A yes from before going back and a yes from after it made a commit that one home did not have. That takes a snapshot of running nodes, and is the planted bug `VotesOutlastTimeline`.

**Not chosen: naming the parent.** If each timeline named the one before, a program could tell a plain restart, and keep its snapshots. But a snapshot of a running node has the same parent and lacks its end.

**Found on the way.** A program refuses a node's process that was registered at an earlier version than its view knows. After going back, that can be every node. It now forgets those versions while the root is silent.

The first version waited until level 3 was *written*. A new cluster serves some milliseconds before that, so snapshots from then had no timeline in either past, and `nor_does_a_snapshot` failed once on a crowded machine. It is enough that the level is required.

**The earlier signs** stay for level 2, and are off wherever there is a timeline.
