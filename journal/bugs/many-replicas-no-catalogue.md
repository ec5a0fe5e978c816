---
status: fixed
---
# With many replicas on a node, one bad bit made the log's end unknown

**How it showed.** By reading. With over about 30 replicas, one bad bit late in the log set all of them aside. On two disks, that blocked their groups.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H6.

**Cause.** A large catalogue is not in every frame, and nothing else said what a hole behind the last one had held.

**Fix.** [The end record](last-frame.md) always has the whole catalogue.

**Test.** In storage, `salvage::with_very_many_groups_a_bad_bit_still_harms_only_those_in_its_frame`.

**Cost.** Such a node writes its whole catalogue twice with each flush: about 250 bytes for each replica.
