# Making quiet cheap

**The problem.** On one machine of 32 cores, 1,000 nodes of `94057aa9` filled the cores and were not healthy after 120 s, and 250 made 1,700 sections a second. 125 nodes on four cores are as crowded.
There `02fbb696` was healthy after 41 s, took all four cores while idle, with 579 packets a second from each node, and made 70 sections a second. [The rules that we chose](../../crates/core/server/quiet.md) are described beside the code.

All figures are from `bench/many`, with one node and one home for each loopback address. Its packets include the kernel's bare acknowledgements. Each is one run unless several are given, and the four cores were noisy.

## What costs
The first profile had one hot spot: a quarter of the time went on sorting all nodes, for each suspect at each tick, to see who should test it. Slow test dials made suspects, which made more dials.

After that the profile was flat, with no function over 1%. A node woke 90 times a second and spent 100 us each time, nearly all on cold caches. So the unit of cost is the wake-up.
With a failover of 200 ms a node cannot do with much under 60 a second: its beat, two probes and their answers, the pulse, and its share of passing on reports. That is 6 cores for 1,000.

## What each change gained
| change | gain |
|---|---|
| sleeping links, dormant groups, shared probes, one tick a beat, a scrubber that sleeps, and the cached sample of testers | Timed only together. 125 nodes on four cores: healthy in 6 s, 121 packets, 1.7 cores, 169 sections a second. |
| dormancy alone, in the simulator | An idle home sends 252 bytes a second instead of 4,697. It fails over in 112 to 210 ms, against 184 to 210. |
| views from the gateway, in the simulator | With 400 joiners at once the root's leader sends 451 bytes for each, and all have joined within 1 s. It sent about 115 KB for each of 1,000, in a larger cluster. |
| a slower search, in the simulator | 64 nodes without a root use 702 of 2,016 links in 10 s. Real ones had made 1,795. |
| backing off at the start: late links, hurried reports, long runs of changes, the founder's probes, `status --wait` | Timed only together, and with each node's directory moved to a folder of its own and its log limited. 1,000 nodes went from no result in 170 s to healthy in 13 s. |
| `SCHED_BATCH` where there are over four nodes to a core | 250 nodes: from 3,977 to 4,982 sections a second. |
| slack for late answers, and fewer ticks between requests | 170 nodes on four cores: from 1.96 to 1.76 idle cores, and from 192 to 161 KB a section. The rate stayed within the noise, and the slowest section was worse: 5.8 s against 4.1. |

## What failed
- **A timetable that knows of the crowding.** We expected longer periods to fill the packets. With an eighth of the allowance of packets, 250 nodes fell from 3,977 to 2,314 a second, and with a fiftieth the run did not end in time. Waiting for a core already batches.
- **Blaming the disk, or the one gateway.** In memory the rate rose by a fifth. Eight programs on eight gateways made the same as one. Four times the threads made 5,862 a second against 4,803.
- **The first sleeping links** asked again every 100 ms until the last question was answered. With round trips above that they could never sleep again, just when the cores were short.
- **Probes that vouched for a node,** not a process. A node that was replaced at once kept its dormant homes for 1.5 s. An existing test found it.
- **A tick of one beat** from the moment of falling idle left a gap of up to 175 ms between probes. The peers took that for lateness, and failed over 60 ms later. It now waits for the next beat.

## What is left
A section makes some 40 hops in a row, counting the log's threads, and on a crowded machine each waits for a core and starts cold. It costs over 4 ms of CPU among 250 nodes, where 8,500 a second would need 3.7 on all 32 cores, and only 21 to 26 were in use.
Reports and pulses are a third of an idle node's wake-ups. We left their pace alone, since leases and the root's verdicts count on it.
