---
status: fixed
---
# reader-speaks-for-another: a read-only key could end another reader's snapshots

It took a modified client. **Found by** a model going through what a read-only key may send.

**How it showed.** A beat or a `Leave` with another reader's epoch had that fenced, and a hello with its name ended its link. Its open snapshots failed, and ran again.

**Cause.** Nodes compared only roles. The twenty bits of a link's name that stand for its process were the dialler's own claim, and every view shows them.

**Fix.** For a key that may only read, the listener takes those bits from the key's id. A beat counts only if they are those of the epoch's holder, as a `Leave` already had to.
A secret for each epoch would also part the holders of one key, but would change the view, the join and the beat.

**Cost.** A read-only program whose key was changed was fenced once, until [that was mended](new-key-fences-reader.md). Two keys in a million have the same bits. Beats are checked only from level 2 on, since older nodes give other names.

**Tests.** `no_beat_or_farewell_in_another_readers_name_ends_its_epoch`, `a_read_only_link_is_named_after_its_key_whatever_it_claims` and `a_read_only_program_goes_on_when_its_key_is_changed`.
