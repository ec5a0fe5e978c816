# Opening level 3, and no longer speaking level 1

**The problem.** Release 0.4 is the first whose oldest level is not the first. Level 1's messages are a subset of level 2's, so there was none to delete. What went was a dozen checks that held features back for 0.2.0,
`run`'s own raising of the level, and `up`'s note of whether a copy may move.

**What we had not foreseen.** A cluster that is not founded yet counts as being at level 1. So nodes of 0.3 and 0.4 refused each other at a founding, against the promise that a new cluster begins at the newest level that all its nodes speak.

| option | why not |
|---|---|
| Let the greeting pass between nodes that have no history. | 0.3.0 makes the same check, and cannot be changed. |
| Every node greets with its oldest level. | Started in a running cluster of level 1, it would raise its peers' notes and cut off the programs of 0.2.0 for good. |
| **Only a node that may found does, and that counts for nothing against a peer that has a history.** | Chosen. |

The rehearsal of `restart` also refuses a note whose level is too old, so that the node runs on even if its process does not answer the greeting.

**What stays.** The view's `last_early_reader`, since replicas of 0.3.0 compute it and compare their hashes. The golden bytes of level 1's stored types, which every later release must read.
