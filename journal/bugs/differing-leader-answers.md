---
status: limit
kind: wrong-machines
summary: What goes wrong at a leader under a good checksum is served until the replicas are compared. It stays for good if before that the only right replica loses those bytes or takes a copy, or both right ones are moved away while silent. It takes a bug, or a bit that flips in an index or while a request is being handled.
workaround: Use ECC memory.
tests: [`a_leader_that_differs_answers_rightly_before_it_is_compared`](../../testing/sim/tests/suite/disks/mod.rs), [`so_does_one_whose_only_right_peer_is_down`](../../testing/sim/tests/suite/disks/mod.rs), [`so_does_one_whose_only_right_peer_loses_those_very_bytes`](../../testing/sim/tests/suite/disks/mod.rs), [`nor_for_two`](../../testing/sim/tests/suite/disks/leavers.rs)
---
# A leader that differs answers wrongly (partly open)

**How it showed.** By reading, and in the cases `rotten-memory` and `disputed-reads`, which are [fixed](rotten-memory.md) [apart](disputed-reads.md). The rest was then staged:

1. A home in dispute served again once all its replicas had restarted.
2. So it did if a prepared try wrote the very bytes that differed. When that try aborted, they were served.
3. Replicas that differed in an outcome were never found.
4. A bit that flipped in a prepare, on its way or while it waited for its decision, or in an old version, was saved or served.
5. So was one that flipped in an outcome, in a call's result, in commands that waited for their entry, or in any message at a gateway.

**Found by.** The review of `b30b8ef7`, and readings of the fixes that followed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A4.

**Cause.** A dispute was kept in memory. Digests left out outcomes, and the bytes of prepared tries. Only pages and entries had checksums.

**Fix.**
1. Each voter logs the beginning and the end of a dispute (`Record::Dispute`), and states it again after each base.
2. A dispute names its pages, and its digests leave out nothing of them. The leader first logs the commits that it has enacted early, which was the reason to leave bytes out, and [those of a former leader](dispute-never-ends.md).
3. The last digest of each pass covers the outcomes, their tags and salts, and the commits' times.
4. The coordinator sends a checksum with each share. The home refuses a prepare that does not match, and the try runs again. Prepared writes keep a checksum in memory, and so do old versions. A node that finds a mismatch there stops, as for a page. The rest of a very wide try has one for each 16 KiB from its first step on.
5. Outcomes, their tags and salts, the commits that other participants may ask about, and calls' results are [`Kept`](../../crates/core/wire/src/kept.rs): each has a checksum that is checked when it is told, changed or encoded.
   A command has one from its encoding until its entry is sealed. A message through the cells has one from end to end, and is dropped if that fails.

**Still open, and why no fix can exist.** What is wrong before its checksum is made, or goes wrong after the last check, is served. So is what a wrong index, pointer or branch leads to. Each further checksum only moves that gap, since the check runs in the same memory.

Only another machine could tell, and to ask one at each read would not close it either. Let a follower apply an entry wrongly, come to lead, and be copied to a replica that has lost its disk. Then let the third replica die.
The two that run hold just what they would if a program had written those bytes. In that run they must serve them, as two of three. And a bug that is the same on every replica needs no such history.

**Test.** In the simulator, `a_dispute_does_not_end_because_all_restart`, `a_dispute_does_not_end_because_a_prepared_try_writes_the_bytes_that_differ` and `a_write_that_has_changed_on_its_way_to_the_log_is_not_saved`.
In the server, `replicas_that_differ_in_an_outcome_have_different_digests`, `a_digest_in_a_dispute_reaches_its_end`, `a_prepared_write_that_has_changed_in_memory_is_not_made` and `an_old_version_that_has_changed_in_memory_is_not_served`.
For the fifth, `an_outcome_that_has_changed_in_memory_is_not_told` and `a_result_that_has_changed_in_memory_is_not_told` with the tests that follow each, `a_command_that_has_changed_while_it_waited_for_its_entry_is_not_sealed` and `a_message_that_has_changed_at_a_gateway_is_dropped`.
Expected to fail: `a_leader_that_differs_answers_rightly_before_it_is_compared`, and `so_does_one_whose_only_right_peer_is_down`, which is the run above.

**Cost.** Disk format 19 has the new record, and wire version 38 four more bytes in a prepare. A write is hashed once more by its program, and three times more by its leader. Once in each pass a replica encodes its outcomes in one step.
A message through the cells is four bytes longer, and is hashed at both ends. A command is hashed twice more by its leader. Each kept outcome, result or commit takes 4 to 8 more bytes of memory, and a few short hashes at each replica. None of this was measured.
