# The log and its checkpoints

**The problem.** Every commit waits for a flush on several nodes, and at full load the disk's bandwidth is the limit.
The log must also say truthfully whether it lost anything, since a replica that lost data must not vouch for it.
The format is in [crates/io/storage/disk-format.md](../../crates/io/storage/disk-format.md).

Figures are from one 32-core virtual machine (ext4 on virtio, 4 KiB physical blocks) that others were using: rough.

## How to flush
One `pwrite` and one `fdatasync` at a time, 400 of each (128 of the largest), from a small C program. Median
microseconds in two runs alone, then in one run beside five more such writers.

| flush | growing file | `fallocate`d | written before | written before, through the page cache |
|---|---|---|---|---|
| 4 KiB | 181, 161; 551 | 134, 138; 442 | 85, 78; 256 | 96, 87; 269 |
| 32 KiB | 202, 159; 509 | 141, 183; 541 | 90, 101; 306 | 100, 99; 354 |
| 128 KiB | 186, 179; 655 | 187, 200; 738 | 132, 137; 570 | 153, 160; 523 |
| 512 KiB | 305, 314; 953 | 325, 335; 1,193 | 296, 359; 1,027 | 360, 368; 1,202 |

- Overwriting saves about 50 us a flush, whatever its size, and at 4 KiB half of the CPU (23 us against 46).
- `O_DIRECT` is barely quicker, but at 512 KiB it takes a third of the CPU (50 us against 143), and fills no memory.
- **Wrong guess:** that `fallocate` would give most of the gain. It is no better than a growing file from 32 KiB up,
  as the first write to an extent still changes metadata. It is kept because it takes the room ahead of time.

So segments are recycled, and the steady state only overwrites. While the log is still growing, writing a new segment
with zeros costs as many bytes again. That is done only if the last segment's flushes averaged under 32 KiB: a light load
wants the latency and has bandwidth to spare, and a heavy one the reverse. The rule needs no clock.

**Padding.** A flush starts on a fresh 4 KiB block, and wastes 2 KiB on average: 2.1% with flushes of 128 KiB. Rewriting the
last partial block would save that, but a torn write could then destroy an acknowledged record. Blocks of 512 bytes have the
same flaw on this disk. Both were rejected on paper.

## Torn tail or hole
With one flush in flight, any later header proves that an unreadable frame had been flushed. Weighed on paper:

- *A second copy of each header elsewhere*, as in protocol-aware recovery, settles the last frame too, for a second write
  in every flush. We need less: a lost last frame looks like an old disk, which every restart assumes anyway. A mark after a
  quiet second or a clean stop closes even that gap for free.
- *A count for each group in every frame* would say exactly whose records a hole held. But under load nearly every frame holds
  every group, so all groups whose base precedes a hole are reported.

## Finding the bases
Reading the whole log once to find each group's last base, and again to replay, doubles the restart. A manifest file costs a
second flush for each base, and is one more thing to lose. Each segment begins with a catalogue instead, so the search reads
about three segments.

`examples/restart.rs`, with 3 GiB of checkpoints and 3 GiB of log: storage replays them in 6.0 s with 12 MB of memory.
A first start takes 9 ms. Checkpoints are written at 1.2 to 1.7 GB/s, and sealing 768 MiB takes 0.8 to 1.6 ms.

## When to checkpoint
A checkpoint rewrites a group's data, so with a log of four times the data, each base replaced at three quarters of that,
checkpoints add a third to the bytes written. Asking only when the log reaches its limit would checkpoint all groups back to
back, since they all start at the same place. Bases that would fall due together are brought forward, one even step apart,
and then stay spread. The limit is soft: a group that cannot checkpoint yet (it is catching up) must not stop the others' log.

## Identity
It is a file's name, not its content. A node has to come back from flipped bytes in *any* file with the same command line, and
with a damaged identity it could neither refuse another cluster's directory nor safely accept its own.

## Under the main job
Both runs were made while the machine was badly overloaded by other work, so only the ratios mean much.

- **BOX, first minute, load included.** Each node wrote 2.6 GB of log in 37,000 flushes (p50 0.5 ms, p99 6 ms), of which 3.3% was
  padding. Zeros for new segments added 0.2 to 2.7%, and checkpoints 33%. The limit settled at 2.2 GB for 0.54 GB of data.
- **3 GiB in three homes on a disk of 8 GiB** (three nodes, each on a tmpfs). The limit settled at 3.3 to 3.6 GB. Sampled every 3 s,
  one node never had less than 1.7 GiB free, and no node reported low room, in the first load either, when checkpoints lag far behind
  the data. The price of the small disk is that checkpoints write more than the log does. A later deadline (seven eighths) and a smaller
  reserve would save about a fifth of them, on paper; the slack was kept. A node restarted from that disk in 4.2 s.
  Memory was 1.08 times the data, 93% of it in huge pages.

An idle node of three, with six homes, used 0.8% of a core.
