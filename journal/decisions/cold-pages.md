# Cold pages are a checkpoint's images and their patches

**Problem.** Every replica held all its pages in memory, so a byte of data took 3.5. For 2 TB on 64 machines that is 112 to 131 GiB each, before the solver's own. Followers only write, and had two thirds of it.

**Choice.** A page can leave memory once the home's checkpoint has it. What has changed since stays, as patches. The usual checkpoint folds them in, so there is no new file and no new format on the disk.
[paging.md](../../crates/core/pages/paging.md) has the rules.

**Options not taken.** The first three were only estimated, from a prototype of one follower.

| option | why not |
|---|---|
| A page file with a buffer pool | Followers would do random I/O for each write, over 50 KB a section. Torn pages, and adds that a replay makes twice. |
| Sorted delta files, merged | New formats, and the salvage rewritten. It pays only far below a quarter of the data in memory. |
| One cold follower, and a warm one beside it | 2.5 bytes a byte. It needs a role that the group agrees on. With page-in at leaders no replica is special, and each node decides alone. |
| Folds and copies that merge images and patches by themselves | A second way to make a page's bytes, and a fold would drop the patches' times while readers need them. Instead every stream reads its pages in, and evicts them behind it. |
| A leader reads a page in before it votes on a write to it | Old versions would need no change, but blind writes would wait for the disk, and a successor has no such versions anyway. |
| A stream visits a page again after an add | It needs no new piece, but never ends under steady adds. |
| Offsets in the page's record | The record would grow from 32 to 80 bytes, also where all fits. A table beside it exists only once memory is short. |
| A digest only if its pages happen to be warm | The leader and one warm follower are a quorum, so a cold follower would never be compared. |
| A probe of the disk at each start | It would delay every start, for nodes that never need it. The node times ordinary reads through its own queue instead, which the simulator can slow down. |

**What failed.**

- A read of pages first failed as a whole if the disk refused any block. A start reads such a block as zeros, and takes it if the checksum holds, which it does for a page that is mostly zeros.
  So the node restarted, found nothing, and restarted again: 16 of 100 seeds of `--paging --rot`. Both now read through the same code.

**Checks.** The model holds the real store against a warm one, since an abstract one would have left out what is hard here: out-of-order adds, frees that only count as done, and old versions. It catches each of its four planted bugs.
