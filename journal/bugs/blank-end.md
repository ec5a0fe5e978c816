---
status: fixed
---
# Logs whose ends read as zeros passed for shorter ones

**How it showed.** Two of three nodes took 100 commits, and stopped. The ends of both logs then read as zeros. The cluster came back `HEALTHY` with 50 of them. The row overwritten-end-passes-for-old is the same, with refused blocks behind the zeros.

**Found by.** The review of `b30b8ef7`, as the case `blank-end`. The project's earlier records had a form of it (L18).

**Cause.** Zeros are what a segment has before it is written, and nothing outside the log said how far it had been written since the last start.

**Fix.** [The end record](last-frame.md) says so. It has the catalogue too, so the replica knows which entries it lacks, and takes them from any peer that has them.

**Test.** `disks::ends::commits_that_are_zeroed_at_the_end_of_every_log_block_their_home`, beside `two_logs_with_zeroed_ends_are_mended_from_the_third`, which shows that it blocks no more than it must. In storage, `ends::a_log_that_reads_as_zeros_from_any_block_on_is_known_to_lack_what_was_there` and `histories::nor_does_one_in_which_blocks_are_zeroed_and_the_end_record_is_damaged`.

**Cost.** That of the end record.
