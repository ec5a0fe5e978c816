# The nodes' loops: fewer instructions, and prefetches that arrive

**The problem.** On BOX the loops took 92 to 100 µs a section, and the rate seemed to be 5.7 million over that. The aim was 70 µs and 95,000 sections a second. **Both were missed.**

*Quiet* is a virtual machine of 32 Zen 3 cores. *Busy* is four Zen 5 cores of a machine whose memory was loaded by compilers.
The *leader's loop* is [one leader in a test](../trials/leader-timing.rs), which is given BOX's requests as bytes, with its caches emptied between rounds. Versions ran at once on the same core, so that they met the same noise.

## Where the time went
Timers in the round, quiet, in µs a section at 64,900 a second:

| prepares and decisions | sending | decoding, and followers' appends | waiting | applying | sealing | reads | receiving | the rest |
|---|---|---|---|---|---|---|---|---|
| 20 | 15 | 13 | 9 | 6 | 6 | 5 | 5 | 13 |

We had believed that a leader mostly waits for memory. **That was half wrong.** Callgrind counted 20,000 instructions for each try, with 58 calls of `memcpy`, and the time fell in step with that count.

## Each change
A try on the leader's loop, busy. Each time is the middle one of three cores.

| change | instructions | leader, ns | follower, ns |
|---|---|---|---|
| before | 20,057 | 3,635 | 972 |
| Prepares and decisions are written and read without serde, to the same bytes. Records stay in their places, and a repeated search is one comparison. A prepare is not moved. The table of locks shrinks after a load. | 16,411 | 2,973 | 830 |
| Short sums that stay in the process use the processor's CRC. A page's map is found without hashing. Reads are fetched ahead in batches. | 15,186 | 2,717 | 747 |

Those two rows together, quiet, in turn, with timers in both:

| | sections a second | CPU, µs | loops without waiting, µs | helpers, µs |
|---|---|---|---|---|
| before, 9 s | 58,300; 60,800; 63,600 | 283; 269; 260 | 93; 88; 85 | 23; 22; 21 |
| after | 62,800; 68,200; 69,500 | 263; 245; 238 | 84; 76; 75 | 17; 16; 16 |
| before, directories in memory, 4 s | 62,600; 69,600; 71,300 | 334; 250; 243 | | |
| after | 72,700; 75,100; 79,600 | 248; 240; 227 | | |

**Prefetches were being lost.** The hottest instructions were first loads of labels, bytes, locks and records that had been prefetched a moment before, with `prefetcht1`.
With `prefetcht0` those waits went. On the leader's loop, busy, with 30 MB swept between rounds, three cores took 5,654, 8,170 and 7,682 ns before, and 4,428, 6,753 and 6,102 after. `prefetchw` was as good.
With 3 MB the gain was 1, 12 and 30%. We infer that the processor drops hints for its second cache when it is busy, and did not confirm that with counters.
**On the quiet Zen 3 it gained nothing that showed:** 75.4, 77.2 and 75.3 thousand against 74.6, 76.7 and 75.6, in slices of three runs in memory. Nor did batches of 16 or 128 requests, or followers' tasks of a quarter of the size.

**Raft's usual messages are written and read without serde.** That was not timed for rate. In one busy profile before and one after, their encoding and decoding went from 1.4 to 1.1 times the cost of handling them, which is about 1% of a loop.

**A throttled disk hides it all.** One quiet host slowed its disk after two or three seconds. In runs of 12 s `02fbb696` made 37,400, 36,500 and 43,600 there. With these changes, apart from the last, and the shorter log,
it made 57,700, and about 44,000 and 42,000 by the counts of each second.

## A second thread for the links, again
We ran the [courier](rounds.md#a-courier-built-and-not-taken) in shuffled slices of 130 ms, quiet, before the changes above. We guessed that it had failed only because it sent thin packets, so we also spaced its sends. Thousands a second, one run for each row:

| | without | with | sends 300 µs apart | rounds of 200 µs at least |
|---|---|---|---|---|
| on the disk | 55.2 | 54.0 | 53.5 | 53.4 |
| in memory | 65.0 | 65.2 | 63.0 | 67.8 |
| in memory, on a busier host | 58.4 | 60.6 | 57.1 | 59.6 |
| in memory, five programs | 59.7 | 68.0 | 66.8 | 65.9 |
| in memory, 1,250 threads | 67.5 | 82.2 | 79.3 | 77.4 |

**The guess was wrong, and so is the rule of 5.7 million.** On the disk the courier left the loops idle half of the time, and the rate stayed. With 625 threads that block, the rate is 625 over a section's time.
A flush, the lanes and ten hops make most of that, and a second thread adds two hand-overs to each hop. It pays only where more is offered, and it costs 60 to 85 µs. It is still not taken.

One run of [this patch](../trials/second-link-thread.patch) on FLEET, with threads that think for 300 ms, agreed. The courier took the loops from 62 to 45% busy, and the median from 89 to 101 ms.

## The flush is six requests, not four
A flush took 2.4 ms: 150 µs to encode, 480 to write, 730 in `fdatasync`, 310 to write the end record, and 640 in its `fdatasync`. These machines have ext4 without a journal, where `fdatasync` also writes the inode once a write has changed its time.
Each request waits behind the other five logs. [A small program](../trials/six-logs.c) with six logs, at 300 MB/s on the busy machine's disk, in slices of one run:

| | µs a flush, in fresh segments | in used ones |
|---|---|---|
| as we do it | 1,795 | 1,216 |
| `RWF_DSYNC` | 1,991 | |
| the slot's time is set ahead, to share the segment's inode block | 1,797 | 1,326 |
| both slots in one file | 1,680 | 1,160 |
| the slots inside the segment | 1,681 | 1,060 |
| the end record is flushed by an `fdatasync` of another, clean file | 1,597 | 978 |
| both are flushed so | | 874 |

**None is taken.** The last two rest on how ext4 happens to work, and nothing promises that they make our bytes durable. The two before gain 5 to 13% of a flush, and let one lost file take both slots.
Used segments gain most, and a [shorter log](disk-path.md) comes to them sooner.

## Not built
- **One record for a try.** With records that stay in place, it would save about 400 instructions more.
- **One message for each node, and the core filling the peers' buffers.** All encoding is 3 µs.
- **Fewer entries.** A beat of 2 ms halved them, and saved the loops 4 µs, at the same rate.
- **Shorter decisions in the log.** They would save 3% of its bytes, for a new format.

What is left on the loops is about 25 µs in the leader, 20 in the kernel, 16 in decoding, encoding and followers' appends, and 8 in the cipher.
