---
status: fixed
---
# twin-takes-disks: a copy that was born with its original passed for it

**Found by** a model reading the fix of [remount-looks-copied](remount-looks-copied.md), which made it.

**How it shows.** `mkdir a b`, a run with `--disks` in `a`, and then `cp -a a/. b; mv a aside; mv b a`. The copy goes on from the original's disks, with its keys, where it should found a cluster of its own. The original is refused while it runs. Nothing was seen to be lost.

**Cause.** The same path and time of birth count as the same folder, since an overlay changes the inode.

**Fix.** A folder with another inode is the same one only if its seal is intact too, which no copy's is. Otherwise it is treated as any copy: a saved one founds a cluster of its own, and an unsaved one is refused.
See [commands-act-on-facts](../decisions/commands-act-on-facts.md#which-folder-is-the-original).

**Tests.** The case `twin-takes-disks`, and `a_copy_that_was_born_with_its_original_leaves_its_disks_alone`.
