# A group waited for a disk that was already there

`old-disk-counts-as-empty`, `old-image-counts-as-empty` and [half-refilled-pair-waits](bug-half-refilled-pair-waits.md).

**How it showed.** A home's replica moved to a node. That node came back from an image made before the move, while another member restarted. The home waited for `holdfast give-up`, although one old disk is what a group must bear. Nothing was lost. Three checks in a row ended so.

**Found by.** A model that tested the core, on real processes.

**Cause.** For that home the old disk is an empty one. An empty voter holds a recovery election up, since its volume [may only be late](bug-old-and-empty.md).

**Fix.** It does so only in another directory than the candidate's log or its own marker names, beside files that cannot be read, or in a salvage. In the named directory there is no other disk to wait for.
It still does not count as whole, so the whole disks must overlap every quorum. That is the rule which the model checks in all its scopes with one bad disk, where no voter is doubted.

**Cost.** We had kept the wait, because of a *second* old disk: the leader and the newcomer alone confirm a write, both go back, and the third was behind. That run now loses the write, where it used to wait for a word that lost it.
It is [every-copy-is-old](bug-every-copy-is-old.md), and an image from a second after the move always did the same.

**What still waits.** An image that is put back by copying files is another directory to the marker. Letting that go on too lost a write beside a copy that was cut short, whose original was whole. A model that read the fix found that (`old-and-unfinished-copy`).

**Test.** `old_images` in the simulator's suite.
