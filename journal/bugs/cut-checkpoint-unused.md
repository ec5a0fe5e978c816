---
status: fixed
---
# cut-checkpoint-unused: a home blocked although each of its pages was intact somewhere

**How it showed.** One node's checkpoint was cut short. A page that was intact in what was left of it was bad on both other disks. The home was not served, and no answer was wrong.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H5.

**Cause.** A checkpoint has its aids, its prepared tries and a page's later patches behind that page. So the holder of a cut file cannot tell what any page of it should now be, in any format.

**Fix.** It need not. A damaged peer's aid has the checksum of the piece that the peer has lost, and the peer has all later changes. So the peer asks for bytes with that checksum, puts them beside its checkpoint, and starts again.
That works if the page did not change between the two checkpoints. If it did, the cut file has a version that nobody can bring up to date, which [repair.md](../../crates/core/replication/repair.md#limits) lists.

Writing the bytes into the damaged file would have needed no second one. But a power loss could then tear the two pages that share their blocks.

**Test.** `disks::a_page_that_is_intact_only_in_a_checkpoint_that_was_cut_short_is_served`.

**Cost.** Two messages, and one more start. While a home is lost for good, a node with such a file reads it again and again.
