# Repair by block

**The problem.** A start that met one bad bit threw the whole checkpoint away, or the log from there on, before any peer had answered. With one bit on each
of three disks, every page was whole on two of them and the home was gone. A read error passed for the log's end: all three nodes came up `HEALTHY` with under 60
of 300 commits. [crates/core/replication/repair.md](../../crates/core/replication/repair.md) says what happens now.

**Why it was missed.** Every test took "damaged" for a kind of "empty": the simulator and the chaos lab spoiled one disk at a time, and then a copy from the leader
cures anything. The storage tests demanded only that damage be *reported*. The disk in memory could not fail a read at all, so the code for that had
never run under a test. And nothing read a file between two starts, so damage could pile up for as long as a node stayed up.

## Knowing what is lost
"Protocol-aware recovery" (Alagappan and others, 2018) stores each entry's name away from the entry, and has all replicas take identical snapshots, so that
chunks can be swapped. The first idea carries over. The second does not: our nodes checkpoint when their own log is long, and a checkpoint is a stream with patches.
The options below were weighed on paper.

| for the log | trouble |
|---|---|
| Each frame names the records of the one before | Two bad frames in a row, or a missing segment, and nothing is known. |
| Peers say what was committed | It does not tell what this replica had *acknowledged*, so it could never count as whole. |
| **Each frame begins with the catalogue**: for each group the base, the hard state, and the first index of each term | Some tens of bytes a group in each flush, often within the padding. |

Any one later frame now describes every hole before it, and a damaged catalogue or base stopped being a case of its own. A frame holds several groups' entries, and
replicas' frames overlap in part, so each entry got a checksum too. The frame's checksum covers only its cells' headers, so no byte is hashed twice.

| for checkpoints | trouble |
|---|---|
| Identical checkpoints on all replicas | All would write at the same moment, and need a copy of the state that stands still. |
| Parity within the file | It mends small damage alone, and nothing larger, whatever the peers have. |
| Give up a whole chunk | A chunk of patches touches thousands of pages, so three such losses would overlap. |
| A hash of each page as of the end | It needs a step that grows with the data, or work on every write. |
| **A table for each chunk, at the file's end:** a checksum for each run of about 1 KiB, and the pages that it is about | A second hash of each byte, on the checkpoint's thread. |

The books (prepared tries, outcomes) exist as of that entry on no other disk, and without them the log cannot be applied. So they are simply written twice.

## Pages from another point in the log
No command lets one page decide anything about another. So a state with wrong pages can apply the log, and a state with *only* the wanted pages can too. A peer sends
those with its books, and whichever side is behind applies entries until they are level. The peer need not cooperate beyond that, which matters when it is whole, far behind, and
waiting in Raft. One trap: a leader enacts decisions ahead of the log, so two states at the same entry can differ. Each side first enacts what the other has.

## Read errors
Refusing to start was the simplest answer, but a group that has restarted needs all its members, so one bad sector would call for an operator. Writing nothing until
the errors pass fails too, as soon as one group on the node can go on and another cannot. Hence a new log behind the old one, which each start reads again.

## The last frame
A rotten last frame and a torn one look alike, and the paper blocks when a majority is in that doubt. Here that would be after many an ordinary power loss. So the mark that
proves the frame now follows after 5 ms of quiet, unflushed, where it used to take a second. And a damaged replica holds back its vote until it has mended what it can.
Otherwise a disk that has lost its last frame and one that lagged would outvote it, and drop an entry that it still has.

## Comparing replicas
A hash that every write keeps up would tax the main job, and differs anyway while a leader is ahead of its log. A command in the log would make an idle cluster flush for ever.
So the leader names an entry in a message, and each voter hashes 256 pages when it gets there, leaving out those that prepared tries write.
At first those were messages of their own. The test of hand-overs under packet loss then counted 37 elections where it allows 36, and it passed again once they rode on Raft's messages.

## What the simulator found
`--rot` stops all nodes, and damages their disks for as long as each page and entry stays intact on some voter. The cluster must then become whole with no help. It failed 5 of its first 1,000 seeds,
and with those causes mended, 20 of the next 7,800:

- **A wrong page,** in one seed. A peer was mended while it lent pages, the request was repeated, and the new stream had the name of a half-read old one. A page that a stream lacks is
  a page of zeros. Now the lender names each opening, and the borrower takes parts of one opening only.
- The reader of entries gave up on meeting a later entry than it sought. But a base's frame can hold an entry before the base, and earlier ones restated after it.
- A replica whose peer's pages were ahead of it, across entries that had been trimmed, never thought of taking the whole state.
- A node that could read nothing started no replica of the root, so none was stranded, and it never read its disk again.
- Nothing checked the mark of an idle log. If its block went bad, the next start would have found the log's end unknown.
- One was the simulator's own: a disk that loses its last frame may go back to an earlier base, and then needs entries that it did not need before.

After the rule for voting again had changed, 3 of 9,000 failed:

- A damaged replica gave its files up for good as soon as it voted, even in an election that came to nothing. Two such votes, after read errors that had passed, lost the root. Now only taking entries counts.
- One read from the disk answered every peer that waited for the same, but each had queued a read of its own, and asked again. On a slow disk the queue grew faster than it drained.

The test of nodes that share a small disk found that the scrubber kept a deleted checkpoint open, and with it its room. A staged test found one more: the scrubber spared a group whose records ended before the damage, though its next record would lie behind it.

## Cost
`bench rewrite` on three local nodes, with 128 MiB and 128 threads, three runs of 10 s each in turn, on a machine that was busy with other work. The nodes' CPU for each section was 97, 90 and 88 us
before, and 90, 94 and 87 us after. So no cost shows, but a few percent could hide in that noise.

To see that the tests can fail, twelve rules were removed one at a time. The staged tests noticed all but one, the early enactment above, and 500 seeds missed that too. It has a unit test now.

## A fault that no system could survive
The chaos lab's `latent-damage` now and then left a home `LOST`, with all three replicas stuck at one of its first entries. We copied the disks just before the bits flipped, and the second of three runs failed.
All three replicas of home 2 sought its entry 8, which had 386 KB. It lay at the start of node 0's fourth segment, in the middle of node 1's third, and at the end of node 2's second. The injector flipped a bit in the first, middle and last third of each file,
"so disks that hold much the same are hit in different places". But each node cuts its log into segments of its own, and the load begins with entries that fill a third of one. Worked out from the three runs' disks,
it would hit 0.26, 0.71 and 0.88 entries on all three. Blocking was right, and the fault was wrong. We had first suspected the last change to mending, and flips in headers.

The injector still flips one bit in each file, drawn in the same way from the same random numbers. It now knows which entry or page the byte belongs to. If that is the last copy, it takes another byte of the same file.
A test builds such disks, and asks storage what is left: without that rule some entry is gone from all three in each of 20 seeds, and with it from two.

## Frames that name their own entries
A catalogue speaks only for the frames before it. What a last frame had held, or a hole that no catalogue follows, was guessed from a flag ("torn in this term") and from what other disks showed. That lost a commit in silence in 9 of 2,000 draws.
Now each frame has a manifest at either end, and one rule turns any such stretch into the last entry that it may have held. The flag is gone, and so are the two searches for remnants, each with its own idea of where to look.
An earlier log's last frame, which no start had ever noted as torn, falls under the same rule.

| tried | outcome |
|---|---|
| A second ring of headers elsewhere on the disk, as in TigerBeetle | Weighed on paper only. It is a second write for each flush. |
| Every torn frame counts against its disk | On paper: an ordinary power loss tears the same entry on several disks, and would leave the group `LOST`. |
| Every unknown end may have held anything | 3 of 1,500 seeds of `--rot` blocked for good, with nothing lost. That was with the next row's layout. |
| The first manifest behind the catalogue, and only headers that are left count | 1 of 1,500 blocked: one run of zeros took both manifests, and left the header. |
| The first manifest right behind the header | 0 of 6,000. But two refused blocks hid a whole last frame, and with a bad bit on the other disk a commit was lost in silence. |
| **The same, and a refused block where the next frame would begin may hide anything** | 0 of 4,000, and no silent loss in 10,000 draws. |

The last rule has a price that these seeds did not meet: a real tear on one disk, and a block at the log's end that another refuses for good, look just like a lost commit. The group then blocks.

The second flush behind a base or a term's first entry stays. A manifest names a lost entry, but cannot tell a torn frame from a rotten one. So does the test of a damaged header's kind, though marks no longer need it:
only they begin with a catalogue. That also cured a mark with several bad bits in its kind, which had let the last frame pass for torn.

**Cost.** Two manifests are 66 bytes, and some 10 more for each group in the frame. Encoding and writing a frame to a file in memory took 3.2 us before and 3.0 to 3.4 after for one entry of 200 bytes,
and 25 to 26 us before and 26 to 28 after for 64 of 1,000 (medians, three runs each, on a busy machine). There are no more writes or flushes.

**The checker in `pairs.rs`** now excuses less. An entry that is bad in every last frame excuses the loss of its own commit and later ones, and no panic; and not if a disk refuses the frame. A lost entry excuses only its own group's
blocking, and only if no intact checkpoint has replaced it. Lost pages are worked out from the bytes, by group, and with the third disk. An unknown end must follow from the bytes too. The first of these found the silent loss in the table.
The larger frames moved two staged tests off their targets, a segment's start and a refused block beside an entry. Both now look for their place.

## Damage that looks like absence
**The problem.** About 20 of 500,000 [generated histories](../runs/bugs-review-2.md#damaged-disks-generated-histories-and-an-eleventh-reading) lost an acknowledged entry with no doubt left.
The plainest case took three bad bits: one in the frame of a group's first base, and two in the kind of the next. The base's frame then passed for torn, and the node for one that never had the group.
Seeds 0 to 500,000 had ten failures, and we read each. In eight, the base of a group with no whole replica passed for torn, because the frame behind it was unrecognisable, overwritten by a start, or never written for lack of room.
In two, every header of the last frame had a bad bit.

**Why it was missed.** A start knew of a frame only from a checksum that passed, and each reading added another place to look for one. All of that evidence lay in the same few blocks as the damage, where the start also writes.

| option | outcome |
|---|---|
| Any byte that is not zero and in no valid frame may hide anything | On paper: segments are recycled without being erased, so that would hold after nearly every power loss. Erasing them doubles the writes. |
| Each flush also writes a block that says "the end" | On paper: it doubles a small flush. |
| Count a torn first base as a sign of a lost commit | On paper: a power loss alone, which tears it on one disk and an entry on another, would leave the group `LOST`. |
| **A signature in each frame's header,** which depends only on its kind and place | It is recognised with 6 bad bits in it and any number around it. No frame grows: two sums gave up half their bits, and the cells keep whole ones. |
| **A floor in a file's name** | It covers what no bytes of the log can: a first base, a new log, and all that a start has vouched for. It costs a flush of the directory for the first two. |

The signature replaced the guesses about where a damaged header may lead. The floor took two limits out of the documents again, which the eleventh reading had added: a first base on a full disk, and a new log that vanishes.
A last segment that is gone or cut short used to count as having held nothing. It may now have held anything, like one that is refused, and at the same price: beside a torn frame on another disk, the group blocks.
So the checker excuses no denied entry any more. What is left is an end above the floor that has been overwritten with other bytes, signatures and all. That looks like an old disk, even if blocks further on are refused.

One later history lost old entries that a base had replaced, with the base itself damaged and never reported: the frame behind it began a term, so the report waited for a third. The old files now wait for that too.
In another, a group that was set aside kept only the segments with its records, and its loose entries lay in a hole behind them. It now keeps those too.
Two more, of nearly two million, lost a first base that a start had found in an earlier log's last frame. Such a frame, once damaged, may now hide a group.

**A power loss on a full disk passed for damage.** That came with the eleventh reading's fix for a rescue that has no room for its copy: every group was set aside until a restart.
The property test of crashes on small disks met it about once in 1,500 cases, so in about one run of seven, and we had been lucky. The rescue now waits for room while the node runs, and the log waits behind it.

**A segment that was cut short inside a header denied its entries.** A review added cuts at any byte to the histories, which had only emptied or removed whole files. 78 of 40,000 then failed.
If the file ended 1 to 23 bytes into a frame, that place counted as given and empty. The replica was set aside, but said that it had held nothing more. Beside a damaged last frame on another disk, the group could have gone on without a commit.
The block behind the known frames must now be there in full, as it already had to be for the end to count as seen.
One more, in 160,000, had a cut behind a last frame with a bad header. The rescue's copy lengthened the file and the power failed, so the next start saw no cut. Such an end is now unknown, and nothing is written there.
The review also zeroed whole blocks, and 34 of 30,000 histories failed. In the seven that it read, a frame's first block was zeroed and every later header was refused or cut off, which is the stated limit.
To close that, any refused block behind an unmarked end would have to count as any entry. One bad block and a power loss could then block a group, so we left it.

**That price is now met.** Of 3,000 seeds of `--rot` from 8,100,000, two blocked for good with nothing lost: 8101368 and 8102848, before the fixes for cuts. In each, a power loss tore a last frame, and another disk was damaged at its end
and may have held the same entry. The bytes are those of a lost commit, so the group is right to block. The seeds still fail, since `--rot` does not excuse that.

History 2,422,212 fails too, with or without those fixes. On a full disk, old segments made room for the frame behind a base, and the disk then refused the base. That is a stated limit.
The checker's excuse for it misses an entry that is queued before the base and acknowledged after that is queued.
