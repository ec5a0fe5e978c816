---
status: fixed
---
# Loose entries could pass for those of a term that was used again

**How it showed.** By reading. A damaged last frame could hold the only record of a term. If the term was used again, the frame's other entries passed for the new leader's.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L24.

**Cause.** A start dropped the frame with the term in it, counted as whole, and kept its entries as loose ones.

**Fix.** A term that was reported is in [the end record](last-frame.md), and is remembered whatever befalls its frame. A frame that was not reported is erased, entries and all. Entries are now loose only behind an unknown end, where the replica does not count as whole.

**Test.** In storage, `ends::a_vote_is_remembered_though_its_frame_is_gone`, and `ends::nothing_is_logged_until_what_a_torn_frame_has_left_is_erased`, which uses the term again. `puppets::a_candidate_stands_again_when_a_late_loose_entry_adds_a_member` covers a loose entry that adds a member in the middle of a campaign. Without the guard, the candidate waits for ever for a vote that it never asks for.

**Cost.** That of the end record.
