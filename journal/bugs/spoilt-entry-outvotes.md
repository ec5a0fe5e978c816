---
status: fixed
---
# A spoilt entry outvoted the right replica

**How it showed.** By reading, and then in the simulator: two replicas that had applied an entry with a flipped bit outvoted the third, which gave the right bytes up.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L23.

**Cause.** Each node that passed an entry on made the link's and the disk's checksums anew, over whatever its memory held.

**Fix.** A leader appends a checksum to an entry's commands, and it stays with them. A follower drops a message with a spoilt entry, and is sent it again. A node stops if an entry of its own log is spoilt when it is to be applied or sent again. At a start, such an entry [counts as damage](spoilt-entry-on-disk.md). Since disk format 19 a change of members has such a checksum too.

**Test.** `an_entry_that_was_spoilt_on_its_way_does_not_outvote_the_replica_that_is_right` in the simulator, and `a_leader_stops_rather_than_send_an_entry_that_has_changed_in_its_memory`. For members, `a_change_of_members_in_which_a_bit_has_flipped_is_spoilt`.

**Cost.** Wire version 37 and disk format 18. Eight bytes for each entry, and two or three hashes of it on each replica.
