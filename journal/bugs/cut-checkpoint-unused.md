---
status: open
kind: crashes
summary: A home stays lost although each page is intact somewhere, if a page's only good copy is in a checkpoint that was cut short.
workaround: Take backups.
tests: [`a_page_that_is_intact_only_in_a_checkpoint_that_was_cut_short_is_served`](../../testing/sim/tests/suite/disks/mod.rs)
---
# cut-checkpoint-unused: a home blocks although each of its pages is intact somewhere (open)

**How it shows.** One node's checkpoint is cut short. A page that is intact in what is left of it is bad on both other disks. The home is not served, and no answer is wrong.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H5.

**Cause.** The aids that salvage a damaged chunk are at the checkpoint's end, and [without them none of it is used](../../crates/core/replication/repair.md#limits).
By the same list of limits, a page also counts as lost if an entry that it needs is in no log any more. That form is not staged.

**Why it is open.** It takes damage on every disk of a group. Moving the aids would not be enough: the prepared tries are in the last chunk, and a page is right only with the writes of those that commit later.
A peer could supply them only from a state as of this very checkpoint's entry. And since a checkpoint leaves out pages of zeros, a draft would need ranges of unknown pages, where it now has a list. Neither was built.

**Test.** `disks::a_page_that_is_intact_only_in_a_checkpoint_that_was_cut_short_is_served`. It is expected to fail.
