# The nodes beside the yardstick, in counts

**The problem.** On four saturated cores the rate is the cores over the CPU for a section, and our nodes took nearly four times the yardstick's. We expected to find a few large differences to remove.
**There was one, the thin rounds and flushes.** What is left is spread over hundreds of functions, and the nodes still take two and a half times the yardstick's CPU.

## The counts
BOX on four Zen 5 cores of a busy machine, with two lanes. Each column is four seconds of one run, by `perf stat` on the six nodes. That machine has no counters for instructions or cache misses.

| for each section | `bd537ca0` | with the [long beat](long-beat.md) and the first row below | the yardstick |
|---|---|---|---|
| the nodes' CPU, µs | 176 | 119 | 47 |
| system calls | 4.9 | 2.7 | 1.8 |
| writes to sockets; reads | 1.01; 0.81 | 0.54; 0.49 | 0.77; 0.59 |
| rounds | 0.66 | 0.25 | 0.36 |
| switches of thread | 2.0 | 0.91 | 0.31 |
| requests to the disk | 1.08 | 0.40 | 0.19 |
| KB sent; written | 16.3; 22.5 | 16.1; 19.1 | 15.2; 14.9 |
| *sections a second* | 12,700 | 17,500 | 39,700 |

By reading the code, a written byte is copied 17 times on its three nodes, apart from the kernel and checkpoints, and summed 20 times. But all copies together are 6% of the nodes' samples, the checksums 6% and the cipher 5%.

A loop's samples, with the long beat: prepares 10%, decisions 8, reads 7, applying 6, sending and receiving in the kernel 17, the cipher 10, decoding and encoding 9.

## Each change
Whole runs on that machine differ by a tenth. So three nodes of one cluster ran the old program and three the new, and then they changed places. That repeats within about 2%, except for the checkpoints' threads.

| change | the loop's CPU | helpers | the log's thread |
|---|---|---|---|
| Tries are indexed by their order. A message is built in its place, and sent from where it lies. A replica that cannot stand works out no timeout. A map's second line is fetched only if needed. These four were not timed apart. | **−11%** | −4% | −2% |
| A group's base is encoded once, and not twice for each flush. No reports are asked for during a long beat. Only the root's leader works out its standing for a stamp. | 0% | −2% | **−7.5%** |
| *Not taken:* fetching ahead in a peer's buffer, and a short way for varints of two bytes | 0% | −1% | +3% |
| *Not taken:* Reno in place of BBR | 0% | +1% | −3% |
| *Not taken:* the allocator never gives memory back, with `--whole-pages` | −1% | −3% | +1% |
| *Not taken:* each node copies its code to huge pages | +4% | +3% | +3% |

**A wrong guess.** Tiny functions cost a microsecond in each round, so we blamed the translation of the code's addresses. But a private copy on huge pages beat one on small pages by only 2%.
The copy itself cost about 6%, since the nodes no longer share their code in the caches. So it is the code's cache misses that cost. A build guided by a profile might pack it; we did not try that.

## The bytes stay
The goal was 14 KB a section. The log has about 12, of which frames' padding, catalogues and end records are 0.5 on 32 cores, by calculation. The other 7 are checkpoints, which only a [longer log](timeline.md#the-tail-is-the-disk) makes rarer.

We suspected that files came and went, and so touched more of the disk than their size. They do not: in 42 s with `--whole-pages` they settled at 9,800 MiB, and all the blocks that they were seen to have came to 10,230.
So under this format, fewer bytes mean larger files, which some hosts throttle. One held BOX to 0.8 GB/s even as it is, which is 43,000 sections a second, or 3,100 with whole pages.
On a host that did not, a log of 640 MiB in place of 1 GiB wrote 23.9 KB a section for 19.2, and made 59,500 a second for 65,800, in one run each.
