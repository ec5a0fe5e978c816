---
status: fixed
---
# no-room-stays-behind: a voter without room stayed behind for good

**How it showed.** A voter came back after its home had outgrown it. It took no entries, and its home took no new pages, though another node had the room.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H11.

**Cause.** A leader reported only learners without room as stalled, so the root never replaced a voter for it.

**Fix.** A voter without room is stalled too. After the usual wait for a repair, the root rebuilds it on a node that has room. If there is none it still waits, and `status` says which home it cannot catch up with, and whether it lacks memory, room on its disk, or a checkpoint. Nodes that share a disk and cannot see each other still need `--log-limit`.

**Test.** `room::a_voter_that_its_home_has_outgrown_is_replaced_by_a_node_that_has_room` and `room::a_replica_that_stays_behind_says_which_it_is_and_what_it_lacks`, in the simulator's suite.

**Cost.** One copy of the replica. Statuses have three more kinds of setback.
