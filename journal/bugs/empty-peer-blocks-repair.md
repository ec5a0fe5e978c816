---
status: fixed
---
# empty-peer-blocks-repair: a home stayed `LOST` beside a replica that could have mended it

**How it showed.** While staging [draft-dropped-for-less](draft-dropped-for-less.md). One replica was whole, one had a new disk, and the third had a bad page and lacked entries that the first had trimmed. The third was never repaired, so the home stayed `LOST`.

**Found by.** A second reader of the fix for repair-memory, in the simulator.

**Cause.** A damaged replica takes a peer's whole state once an entry that it needs is gone, and remembers the last entry that it asked for in vain. It next tried the empty peer's pages, which needed the very first entry. That took the place of the one that mattered, in every round.

**Fix.** Only an entry beyond the draft is remembered.

**Test.** `disks::an_empty_peer_does_not_keep_a_damaged_replica_from_a_whole_peers_state`. Without the fix the home stays `LOST`.

**Cost.** None.
