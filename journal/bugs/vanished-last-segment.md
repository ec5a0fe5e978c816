---
status: fixed
---
# A last segment could vanish unnoticed

**How it showed.** By reading. If the frame that led to the segment had lost its signature too, the disk passed for an older one.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L20.

**Cause.** Only that frame showed that the log went on.

**Fix.** [The end record](last-frame.md) names the segment. The replicas with records in it are set aside, and the log goes on in a new file of that name.

**Test.** In storage, `ends::a_log_that_reads_as_zeros_from_any_block_on_is_known_to_lack_what_was_there`, `a_last_segment_that_has_vanished_is_missed_though_the_frame_before_it_has_bad_bits` and `a_last_frame_that_is_gone_with_its_record_does_not_pass_for_unwritten`.

**Cost.** That of the end record.
