---
status: fixed
---
# reader-sees-unpublished-load: a section saw part of a load into an ordered map

**How it showed.** A read-only section read a count from before a load, and found one of the load's keys. It took no fault: 17 to 47 of 4,600 ordinary sections, and a tenth of all snapshots that were taken beside loads. Only 0.4.0 had the bug.

**Found by.** A model, which had readers check an ordered map beside loads.

**Cause.** A lookup follows its process's hints, and believes the header at their end if that has the right tag. A load saves its nodes before it commits. After the commit any section put their tags into the hints, which then led an earlier reader to a leaf that was saved and not yet published.

**Fix.** A hint has the time and the timeline at which it was read. A header counts only if the try reads no earlier than each hint on the way, and otherwise the try fetches the index itself.
That covers writing tries, whose glances can be newer than their reads, runs in an executor, and nodes that went back to a snapshot amid a load. Of two hints that agree, the process keeps the earlier.

| other option | why not |
|---|---|
| The load's own try writes each new node's tag | Its commit would touch a page for every 16 KiB, which bounds a load at about 40 GB. And a loader of 0.4.0 would still mislead newer readers. |
| Snapshots use no hints | An ordinary read-only section is as old, if it takes a few milliseconds. |

**The other hints and glances.** A glance at a queue's front, note or slots only chooses what is then read. The address of a shard's slots is set once, and a claim then reads the directory, which only an ordinary section makes.
The heap's hints are checked against its marks, which a load's own try writes. A sample of a queue's length promises no exact answer while the queue changes.

**Test.** `a_section_that_began_amid_a_loads_commit_sees_all_of_the_load_or_none`, in [beside_loads.rs](../../crates/holdfast/tests/sections/beside_loads.rs), begins sections of three kinds at each step of a load's commit.

**Cost.** A section that is older than a hint fetches that index node again, in one round trip for each level.
