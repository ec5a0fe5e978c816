# A light load on very many nodes

This follows [making quiet cheap](quiet.md). The rules are in [quiet.md](../../crates/core/server/quiet.md).

**The problem.** 1,000 nodes on 32 cores idled on 16, and collapsed under the main job. 125 or 216 nodes on four cores are about as crowded, so we counted each kind of message there, second by second, with [a patch](../trials/count-messages.patch).
Those cores were shared with builds. Trust the counts more than the rates, each of which is from one run of `bench/many --kill` with its directories in memory.

## What fed it
1. **Shortcuts.** After the kill, the homes of the stuck tries asked each other about them, 2,000 to 5,000 times a second. Each first envelope to a machine dialled it. In that second the nodes got 9,700 empty message batches that sounded out a link,
   and 119 prepares in place of 1,600. Test dials then ran late, which brought more of them. There was no needless election.
2. **Ticks.** One request a second took a node from 10 ticks to 33.
3. **Entries that nobody waits for.** With a dozen prepares a second at a home, decisions and forgetting had entries of their own. An entry wakes about ten threads.
4. **The idle traffic itself.** Among 216 nodes it was 16,000 rounds a second, which is all that four cores can do.

## What each change gained
| change | nodes | sections a second | slowest, s | counts |
|---|---|---|---|---|
| before | 125 | 126; 168 | 4.2; 3.1 | 309 and 242 packets a section |
| no dials after the kill (shortcuts closed) | 125 | 180 | 1.8 | 185 packets |
| and few requests count as none, and decisions and forgetting ride | 125 | 334; 284 | 1.1; 1.1 | ticks from 4,100 to 1,300 a second; entries from 1.5 to 1.0 a prepare |
| the same, with earned shortcuts | 125 | 286 | 1.4 | 131 packets |
| the same, shortcuts closed | 216 | 96 | 3.3 | 106 packets a second from an idle node |
| and a quiet beat of 200 ms, with shortcuts | 216 | 169 | 2.9 | 87; probes from 8,700 to 4,650 a second |
| and answers and receipts wait for that beat | 216 | 347 | 1.9 | 71; bare answers from 3,900 to 2,000 a second |
| the same, shortcuts closed | 216 | 328 | 1.8 | 66 |

The last two rows also had twice the data, and so fewer conflicts. Checking many sleeping links less often, and sending reports the way that their pulses come, were not timed apart.

**The price.** Over 32 nodes, a lightly loaded node looks at its timers once a beat, so a dead program's try may be settled 75 ms later, or 175 among over 128 machines. There a silent peer is also given 100 ms more, and a limp shows half as fast.

## On 32 cores
[The benchmarks' page](../../bench/README.md#many-nodes-on-one-machine) has the figures. Idle, 1,000 nodes went from 16 cores to 5. Through a kill they now hold one or two elections.
With an earlier trial that lacked the quiet beat, 100 and 173 leaders stepped down in two whole runs, on a host that took cores away.

**On one disk they still miss by far:** from 45 sections a second to 149, and 166 when offered 500, with a slowest of 9.9 s from its arrival. In memory they make 2,360. We had worked only in memory, and so saw this too late.
The disk made about 500 flushes a second under 250 nodes and under 1,000. A commit took 0.28 s and a section 4 s. We suppose that the program's window takes the wait for a queue and closes. That is not traced, nor is why 21 cores were busy meanwhile.

250 nodes on that disk made 5,290 and 5,470 a second, 3.2 times the 1,700 of `94057aa9`, where five times was the target. The two were not timed in turn; [in turn it was 1.34 times](../runs/final-figures.md). A commit takes 70 ms there and 38 in memory, and a quarter or more of the cores stand idle either way.

A surge of 20 s on 48 nodes kept 93% of the peak, and the slowest sections were as usual after 3 s. One of 60 s took 4 s, on a busier machine. The benchmark's own queue accounts for one of those seconds.

## What failed
- **Mapping the code in huge pages.** A round takes 120 to 200 us and its profile is flat, so we suspected the translation of addresses. No gain showed above the noise, and one of two machines refused the call.
- **Reporting in every other beat, by itself.** The answer to a pulse used to ride on the next report, and now took a packet of its own.
- **Holding an entry until the last has committed:** 726 and 724 sections a second on 48 nodes, against 787 and 726.
- **Delaying every receipt by 200 ms.** A process that wakes from a pause must answer at once, or its link is replaced. An existing test found that.
- **Letting forgetting ride without cells.** It shifted the timing of a test beside a starved program, which then took 2.57 s. Its neighbour shows [the same open miss](../bugs/limping-seeds.md). No gain was measured there, so those clusters stay as they were.
