---
status: fixed
---
# repair-memory: one bad bit made a node abort at every start

**How it showed.** One bit rotted in the checkpoint of a node that was within the sizing rule. It ran out of memory in each repair.

**Found by.** The review of `b30b8ef7`, as the case `repair-memory`. The project's earlier records had a form of it (H10).

**Cause.** What a damaged replica salvages is kept in a draft, beside an empty state. The node weighed only the empty one. So it took the leader's copy into memory beside the draft. A repair without a leader did the same with a peer's whole state.

**Fix.** The draft counts as the replica's pages, so a large copy goes through its file. A repair from a peer's whole state drops the draft first if both do not fit. The files still have it, so the node starts again if that state does not come.

**Test.** `starts::a_replica_with_a_bad_bit_is_repaired_within_its_memory` and `starts::a_replica_that_is_mended_from_a_peers_whole_state_does_not_hold_its_own_beside_that`, in the simulator's `bounds`. Without the fix each holds 1,983 pages, with memory for 1,024.

**Cost.** Such a copy is read back from its file once. A node that is short of memory restarts itself if its source fails in mid-repair.
