# Congestion control

The design is in [congestion.md](../../crates/core/client/congestion.md). Each figure is from one run unless it says otherwise.

## The problem
Flat out on 64 machines, `94057aa9` once fell from 155,000 sections a second to 18,000, with no fault. The simulator could not show it, since its rounds took no time.
Now a process can be given a core that charges for packets and bytes. Sixteen such machines made 1,950 sections a second with 40 threads each, and **2 to 150 with 150 threads**. They had not recovered five seconds after the surge.
Elections came late in that, so they were a result and not the cause. With 25 real nodes and 10,000 threads on four shared cores, the start of the day made 1,270 a second at 3.2 tries and 90 KB a section.
With the first cures it made 2,820 at 1.5 tries and 34 KB, and moved no home.

## What fed it, in the order in which we found it
1. **The lanes.** They learnt their lag only from commits, and in a surge no try got that far. So turns lapsed, which admitted everybody, prefetches fell apart, and reads were repeated.
2. **The gateways** took full links for stalled ones, and copied their envelopes to the others. On narrow links that alone took 700 a second to 60, before homes were cured.
3. **The homes.** Settling a try of seven homes takes 126 inquiries, against 35 messages to commit it, and they were repeated every 200 ms.
4. **The busiest node** passed for one that limps, since a cluster at its limit has its whole queue in one place.

Nine simulated machines with 60 threads each, in the second half of a surge of 8 s. Sections a second, and elections:

| | loops are scarce | one core a machine | links are scarce |
|---|---|---|---|
| no cure | 24; 0 | 14; 0 | 6; 0 |
| only the window | 8; 0 | 15; 0 | 6; 2 |
| **all** | 430; 0 | 186; 0 | 316; 0 |
| all but the window | 418; 0 | 160; 1 | 336; 2 |
| all but the lanes' patience | 423; 0 | 172; 0 | 314; 0 |
| all but the gateways' | 425; 4 | 190; 0 | 316; 0 |
| all but the homes' | 440; 0 | 12; 0 | 42; 7 |
| all but the busy node's excuse | 430; 0 | 186; 0 | 316; 0 |

**Our wrong guess** was that admission would be the cure. On machines this slow its first window already starts the settling, and that keeps itself going. The excuse showed only with a machine half as fast as the rest: no election, against four.

## Choices
- **A window that is a function of the delay,** and not one that shrinks for as long as there is delay. The latter would starve a program behind a late link, and let equal lanes drift apart. That was weighed on paper.
- With the plain function, the slowest sections took four to nine times the median, we believe behind the busiest gateway. A share that grows with the wait made that about three.
- A window that moved a third of the way at each step did not come to rest with a thousand programs. A quarter does.
- Opening the window when a home seems silent, as the limit does, opened it in mid-collapse.
- Sending a first inquiry only to the leader saves two thirds of those messages. But followers then do not announce the next leader to the asker, and a test of failover caught that.
- **The first excuse was too wide.** On shared cores every node is saturated, so under `holdfast chaos` a node that was 120 ms late was at times not found to limp. Now its rounds must explain the delay.

## The question for real machines
One machine cannot show what a packet costs between machines, nor how unequal they are. So, on FLEET's 64: what is today's ratio to the fleet yardstick, does it still
collapse flat out, and where does the time of a node and of a program go? On 64 machines of one core: what makes nodes find that they limp with no fault?
A second sitting asked whether the quicker stamps, the sleeping links and the window for large reads meet the targets, and whether a second thread for the links pays there.

All were shared virtual machines, and every run of Holdfast was verified. [Switches](../trials/fleet-switches.patch), here as they were on top of the second thread's trial, took turns in slices of 3 s, about two for each figure. Cells give sections a second, and the median in ms.

### FLEET, just before `9fbda04b5`
| | yardstick | Holdfast | its stamp; read; commit, in ms |
|---|---|---|---|
| nearly idle | 16.0 | 28.6 | 5.8; 3.6; 11.4 |
| pauses of 300 ms | 107,500; 66 | 98,200; 101 | 14; 16; 38 |
| flat out, for 5 s and 30 s | 235,300; 101 | 164,300; 224 | 20; 20; 58 |

It did not collapse, and no leader changed in a measured run. Loading and scanning the data caused 14 elections, which led to the window for large reads and to the patience with bursts.

**A round's fixed cost is not what sets the latency.** Keeping rounds 500 us apart halved their number, took the loop from 67% busy to 62%, and left the median where it was. At 140 sections a second a machine the loop is 50% busy, because it spends
10,700 packets a second on being quick. Forced onto the timetable it was 33% busy, and the median rose from 53 to 69 ms. Reno in place of BBR changed nothing under load. A period of 3 ms gained 6% here, and one of 3.5 nothing in the second sitting.
So `Pace`, gathering and the timetable stay as they were. Flat out, the slowest machines' loops are 90 to 95% busy while a core stands idle, and their profile is flat: the kernel 30%, the cipher 8%, copying 7%, routing 6%.
A fixed window of 2,000 made 8% more than the first goal of 1,024, so we raised the goal.

### 64 machines of one core, one node on each
| | yardstick | Holdfast |
|---|---|---|
| pauses of 420 ms, 6,400 threads | 12,700; 76 | 10,500; 187 |
| flat out | 48,600; 118 | 26,200; 224 |

Nobody stood for election or was found to limp, not even while 8 GiB were loaded. Periods of 7, 10 and 16 ms gave medians of 215, 176 to 187, and 176: more packets only made the hosts take the core away.
Two stamps took 60 of the 187 ms. These machines were not run again with the quicker stamps, nor with four nodes on each.

### FLEET again, at `13d97864c`
This draw was bad. Two of the yardstick's three runs did not end, and the third made 2,100 a second, so there is no ratio. Holdfast's median was 33 ms nearly idle, and 89 ms at 99,700 a second. Between 1.2 and 3 s after 12 s flat out it was 93.
A second thread for the links took the loops from 62% busy to 45%, and the median from 89 to 101.

**The minute flat out missed its target.** Good seconds made 190,000 to 220,000, but nine dips of a second or more, to 10,000 or 30,000, took the mean to 123,500. The slowest section took 12 s, and one machine's two homes changed leaders several times. Loading again caused elections.
That machine had rounds of up to 0.67 s, and in the dips all the others had rounds of 0.1 to 0.4 s too. We infer a storm of inquiries: a home's patience went by *most* of its links, and so did not grow for one slow node.
[This patch](../trials/settle-in-a-crowd.patch) has a leader wait longer when many of its tries are overdue together. In the simulator it cut the inquiries about each of 200 tries from 24 to 7.
It came too late to be taken. The inference was wrong: [the cause was the marks](../runs/fleet.md#the-collapse-came-from-the-marks).

**Open:** in the simulator's test of a fault among saturated machines, a section beside a starved one takes 2.07 s, with that patch and without. The test passed before the quicker stamps were merged. It is not traced.

## Faults on a swamped machine
`holdfast chaos --faults late-leader,narrow-leader` on four cores, at load averages of 110 to 160, in turn. The slowest sections, in s:

| | late leader | narrow leader | runs that passed |
|---|---|---|---|
| `02fbb696` | 1.5; 2.1; 1.3 | 6.6; 3.2; 1.5 | one of three |
| `13d97864c` | 1.7; 1.4; 1.1 | 1.1; 5.4; 1.2 | one of three |

The third run of the new code failed a check of recovery, as two of the old did, and was not traced. Two longer runs of the new code failed too, with 4.8 and 2.6 s, and with cells 2.2 and 1.9 s.
In the first the late node was found only after 5 s, although it had no excuse. We suppose that the others' jitter hid it.

## The wait for queues was added twice
A home first added four round trips to a try's usual wait before settling it. Beside a starved machine, a section of that machine's program then took 2.07 s in the simulator.
Over 12 seeds the slowest was 2.07 s with that addition, and 1.65 s without it. The window, the later repeats and the excuses for busy nodes made no difference.
The round trips now count within the usual wait, so only their excess is added. All 12 seeds keep the 2 s.
