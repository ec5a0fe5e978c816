---
status: fixed
---
# reader-floods: a read-only key could crowd out the writers

**Found by** a model going through what a read-only key may send.

**How it showed.** A node with 32 places for programs gave them all to read-only ones, and refused one that writes.

**Cause.** A node counted neither places nor work by role.

**Fix.** Read-only links and their hedges take at most three quarters of the programs' places. A dialler itself says whether it is a command, so they also get only half of the commands' places, and cannot shut `revoke` out.

**Cost.** A node takes a quarter fewer read-only programs for its limit on open files.

**Among readers.** One key could still take the places of all other readers, and each of its links got a turn of up to 2 MiB in every poll. Now a newcomer that finds no place takes one from the key with the most, if that has two more than its own.
And a poll reads no more from a key's links once it has read 32 KiB. A gateway does the same for the programs that it carries. A fixed quota for each key would have refused a lone reader that harms nobody.

**Tests.** `read_only_programs_leave_room_for_one_that_writes`, `a_flood_of_readers_leaves_room_for_one_with_another_read_only_key`, `read_only_keys_that_all_want_more_places_get_equal_shares` and `the_links_of_one_read_only_key_share_one_turn`.
