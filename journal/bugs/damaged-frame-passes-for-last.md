---
status: fixed
---
# A damaged frame passed for the last one

**How it showed.** By reading. If each later frame had lost its signature and the headers of its first cells, a damaged frame passed for torn. If it began a term, a rival log could win.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L19.

**Cause.** Only the later frames showed that a frame had been flushed.

**Fix.** [The end record](last-frame.md) shows it, whatever has befallen them.

**Test.** In storage, `salvage::a_hole_that_no_catalogue_follows_has_held_what_the_record_names_or_else_anything` and `ends::a_log_that_reads_as_zeros_from_any_block_on_is_known_to_lack_what_was_there`.

**Cost.** That of the end record.
