---
status: fixed
---
# A removal from an ordered map needed room

**How it showed.** In a full space, `remove` now and then failed with `NoSpace`. Nothing was lost, but a program could not free memory that way. The test of a full space failed in 2 runs of 6 on crowded cores.

**Cause.** A removal that finds its leaf sparse deals the entries of two neighbours out anew, and that allocated in three ways:

- A wide leaf fills to four fifths, and new leaves to two thirds. So a dense one needs more memory than it leaves. Two empty buckets pass for a sparse leaf, which depends on the map's random seed.
- The parent gains the new leaves' links, and may split.
- Two ordinary nodes may become three, if a bucket overflows early.

**Fix.** The removal first plans all the nodes that it would write, those of the index too. New ones must fit in the memory of the node that goes. If they do not, it leaves the shape as it is.
A leaf may then stay empty, so a merge of two empty leaves goes on to the next.

| other option | why not |
|---|---|
| Try to allocate, and skip the reshaping if that fails | A failed allocation reads the whole heap's metadata, and a parent's split comes after the leaves have changed. |
| Only merge, and never even out | An only child beside a full index node could never go, and a wide leaf would be read again at every few removals. |

**Cost.** Evening out reads and writes the whole parent, where it changed two buckets. A load cannot reuse memory before it commits, so its removals may still allocate.

**Other collections.** `Map`'s `remove`, a queue's `pop`, `remove` and `complete`, and a lock's `release` allocate nothing. A queue's `release` is a push: it may get `NoSpace`, and the claim then lasts. A `claim` may need a slot.

**Tests.** `ascending_removals_need_no_room`, in [wide.rs](../../crates/holdfast/tests/ordered/wide.rs), fills the space again after each section, and failed in 12 runs of 12 before. [full.rs](../../crates/holdfast/tests/claims/full.rs) has the other collections.
