---
status: fixed
---
# An entry that was spoilt on its way to the disk

**How it showed.** In the simulator, with a bit that flips in an entry after its own checksum was checked and before the disk's are made. At the next start the node gave up its whole replica as senseless, and after a loss of power its home stayed without a leader. A peer that was being repaired took the entry from that disk and applied it, so that its pages differed. And a peer that took it from behind a damaged frame stopped with "an entry has changed in memory".

**Found by.** A second reader of the fix for spoilt-entry-outvotes, in the simulator.

**Cause.** An entry's [own checksum](spoilt-entry-outvotes.md) was checked on only one of the ways from a disk, and a mismatch there counted as a log that makes no sense.

**Fix.** A start treats such an entry like one that fails the disk's checksum: the group is set aside with all before it, and mended from its peers. A repair takes no spoilt entry, and none is kept or taken from behind a damaged frame. `inspect` and the scrubber do not look for such entries.

**Test.** `an_entry_that_was_spoilt_on_its_way_to_a_disk_goes_into_no_repair` and `so_does_one_whose_other_copy_was_spoilt_on_its_way_to_the_disk` in the simulator.

**Cost.** One more hash of each entry that a repair takes.
