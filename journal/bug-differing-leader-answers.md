# A leader that differs answers wrongly (partly open)

**How it showed.** By reading, and in the cases `rotten-memory` and `disputed-reads`, which are [fixed](bug-rotten-memory.md) [apart](bug-disputed-reads.md). The rest was then staged:

1. A home in dispute served again once all its replicas had restarted.
2. So it did if a prepared try wrote the very bytes that differed. When that try aborted, they were served.
3. Replicas that differed in an outcome were never found.
4. A bit that flipped in a prepare, on its way or while it waited for its decision, or in an old version, was saved or served.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A4.

**Cause.** A dispute was kept in memory. Digests left out outcomes, and the bytes of prepared tries. Only pages and entries had checksums.

**Fix.**
1. Each voter logs the beginning and the end of a dispute (`Record::Dispute`), and states it again after each base.
2. A dispute names its pages, and its digests leave out nothing of them. The leader first logs the commits that it has enacted early, which was the reason to leave bytes out, and [those of a former leader](bug-dispute-never-ends.md).
3. The last digest of each pass covers the outcomes, their tags and salts, and the commits' times.
4. The coordinator sends a checksum with each share. The home refuses a prepare that does not match, and the try runs again. Prepared writes keep a checksum in memory, and so do old versions. A node that finds a mismatch there stops, as for a page.

**Still open.** What a bug makes wrong under a good checksum is served until the comparison reaches it, and so is a bit that flips in an outcome. A call's result has no checksum, nor has a log entry in the round before it is sealed, nor the rest of a very wide try once its first step is made.
No checksum can find what is wrong before it is made. To know sooner, each read would have to ask a majority, which is another design.

**Test.** In the simulator, `a_dispute_does_not_end_because_all_restart`, `a_dispute_does_not_end_because_a_prepared_try_writes_the_bytes_that_differ` and `a_write_that_has_changed_on_its_way_to_the_log_is_not_saved`.
In the server, `replicas_that_differ_in_an_outcome_have_different_digests`, `a_digest_in_a_dispute_reaches_its_end`, `a_prepared_write_that_has_changed_in_memory_is_not_made` and `an_old_version_that_has_changed_in_memory_is_not_served`.
Expected to fail: `a_leader_that_differs_answers_rightly_before_it_is_compared`.

**Cost.** Disk format 19 has the new record, and wire version 38 four more bytes in a prepare. A write is hashed once more by its program, and three times more by its leader. Once in each pass a replica encodes its outcomes in one step. None of this was measured.
