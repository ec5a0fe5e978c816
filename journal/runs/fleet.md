# Release 0.2 on many machines

All machines were shared virtual ones, whose network is a tunnel on their own cores. Every run was verified, and is in [scale.csv](../../bench/results/scale.csv).
The trials had [switches and counters](../trials/fleet-counters.patch), whose settings took turns in slices of 2 to 4 s, two to four slices each. Read differences under 5% as noise.

## The questions
One machine cannot show what a packet costs between machines, nor how unequal they are, and this release had had no faulty run on real ones.

| sitting | machines | question |
|---|---|---|
| 1 | FLEET | Does a faulty run keep every write and pass the gates? What are the ratios to the yardstick? Did inquiries cause [the dips](../decisions/congestion.md#fleet-again-at-13d97864c)? |
| 2 | FLEET | Do the cures hold under the stalls that staged the collapse? Do a core for the loop, or a timetable that is always kept, gain anything? |
| 3 | 64 of one core | Do the period or the programs' pace explain a median of 2.5 times the yardstick's? |
| 4 | 64 of one core | Do hops miss their step of the timetable? |
| 5 | 4 of four cores | Does a node find the calm cores by itself? That needs a small machine with its own devices. |
| 6 | FLEET | Have the later changes to shortcuts, dormancy and lanes cost anything here, while there is time to mend that? |
| 7 to 9 | FLEET; 64 and 250 of one core | Does the final code meet the targets? |

## The collapse came from the marks
**Our wrong guess** was a storm of inquiries. In the simulator, with one machine of nine two to six times slower, neither of two cures for those made a difference that stood out: the slowest sections took 7 to 11 s with either and without.

On FLEET the first minute flat out was steady, at 248,000 a second. A later run, with trials of fixed cores, fell into the dips and stayed there: every other second made 10,000 to 60,000, and all nodes had rounds of 0.1 to 0.6 s.
But a node then sent only 2,000 inquiries and 6 MB a second, and spent its time in user code. Stopping eight nodes in turn for 0.4 s each brought the dips back under a profiler, which showed the records of commits.

One try that stands still for half a second holds back the root's common mark. Every home then found that every other held back its records, and asked all 127 for their marks.
Each answer cost the leader two passes over all its records, and each follower one. That held up more tries. A cluster with a dozen homes, or a simulator that charges by the byte, cannot show it.

Now the answers are logged together and cost one pass, and a home asks only if it has 256 records for each home that it would ask. The log's commands and their results are as before.

| flat out for 36 s, with those eight stops; two draws of machines | sections a second | p99 | slowest |
|---|---|---|---|
| before | 128,700 | 2.2 s | 7.3 s |
| with this cure and the next | 243,800 | 0.65 s | 2.1 s |

In both runs the loop had a fixed core. The figures include the stopped machines' own programs. Several of the slowest sections spent 1.5 s on their first read, we believe waiting for a turn: one stall closes a lane's window fast, and it takes several round trips to open.

## Other faults that the runs showed
- **A link that crawls.** One link of the grid lost packets for 20 s and ran 400 ms behind. Since it moved, it counted as full and was never gone round. Its tries were settled as aborted again and again, and sections took up to 9.9 s.
  A link that is 100 ms behind, and four times as slow as its node's others, is now given up for 2 s. In the simulator that took the slowest section from 0.64 to 0.20 s, and the rate from 83% of the usual to 99%.
- **Sound programs gave up their epochs,** two of them in the faulty run. When a cell changes its relay, one ask for a stamp can overtake another, and its readings of the root's clocks are then a few ms earlier. That passed for machines that had been put back.
  We found that by reading, and a test stages it. Readings may now go back by as long as the ask took.
- **Homes settled too soon.** A punctual home waits 160 ms, unless the coordinator asks for more, which it did only once commits took 70 ms. Beside one slow machine that brought up to 600,000 inquiries a second. It now asks from 40 ms on.
- **Repeated inquiries** now wait until their home has answered a later one, or go one at a time. About each of 200 tries, a slow home is asked 3 times instead of 24.
  [A longer wait in a crowd](../trials/settle-in-a-crowd.patch) made that 7, and could delay the first inquiry, and so a dead program's locks, by half a second.

## Where the time goes
At 100,000 sections a second on FLEET, the stamp takes 13 ms, the slowest read 21 and the votes 36. That is about 2.5 ms for each hop between machines.
Flat out, the node's loop runs for 68% of the time and waits for a core for 24%, while more than one core is idle. Its profile is flat: the kernel 27%, the cipher 10%, copying 8% and routing 6%.

| sitting 2 | median at 100,000 a second, in ms | thousands a second, flat out |
|---|---|---|
| as it was | 72 | 233; 245 to 252 in the rows that change little |
| **the loop keeps off the two cores that take most interrupts** | 65.5 | 267 |
| off the disk's core only | 68 | 247 |
| on one fixed core | 64 | 268 |
| that, and the program's lane keeps off it | 60.5 | 259 |
| time slices of 0.1 ms; of 20 ms | 68 | 237; 244 |
| the loop polls for 0.3 ms, for a fifth of a core | 65.5 | |
| always on the timetable, with periods of 2 to 5 ms | 68 to 70 | 252 |
| entries leave off the timetable | 74 | |
| the corner with the least lag; stragglers are ignored | 70; 74 | 250 |
| a fixed window of 2,000 | | 245 |

We took the second row. One fixed core gains little more, and a solver's thread or a second node could be stuck on the same one.

**Nearly idle,** a try asked for four stamps, since each new reading of a home's clock brought an ask. So gateways found the root too busy to ask it themselves. With two asks, and twice the allowance, a stamp takes 3.0 ms instead of 4.9. The median was 20.0 ms against 22.5, on another draw.

**On one core** a section takes nine periods of 15 ms, and the yardstick's takes seven of 10. Shorter periods make the hosts take the core away.

| 12,000 a second; the yardstick's median was 75 ms in sitting 3 | median in ms, sitting 3 | sitting 4 |
|---|---|---|
| as it is | 129 and 143 | 129 |
| a period of 7; 10; 18 ms | 201; 152 to 171; 140 | |
| links within a machine send at once | 129, against 140 | 124 |
| that, and columns and entries leave at 33 and 66% of the period, not at 25 and 50 | | 119 |
| at 40 and 80; 50 and 75; 50 and 100 | | 132; 129; 135 |
| entries leave at once | | 218 |

So missed steps are not the cause. We changed nothing: the best row is within the noise, and sending at once [lost with four nodes to a machine](../decisions/timetable.md#on-64-machines-of-one-core).

## The final code
That is `7dfe6be2`. [The page on performance of that time](figures-before-0.4.md#many-machines) has the figures. Sitting 6 had shown no loss from the later changes, with a median of 67 ms against the yardstick's 56.
Machine `I` of `N` ran these, with its data on a disk of 8 GiB:

    holdfast node --cluster FILE --dir DIR --id I
    holdfast bench rewrite --cluster FILE --data 64GiB --threads 625 --think-ms 600 --warmup 3 --seconds 300 --part I/N --run NAME --json

**The faulty runs** lost one machine each minute, for 10 s: a power loss, a cut of the root's leader, a pause of another of the root's replicas, a power loss of the root's leader, and a cut. Programs were started again with their machines.
We chose FLEET's pauses from one probe of 8 s, and ran it once. Its p99 passed by 0.7 ms, so another draw may well fail. Sitting 1's faulty run had failed that gate, with 117 ms at 52,200 a second.
A node wrote about seven checkpoints meanwhile, peaked at 3.6 GiB, and took 16 s to start again. Only the faults caused elections, and no sound program gave up its epoch.

**Flat out,** every second of the minute made 241,000 to 283,000, and no leader changed. The yardstick's own minute had a section of 15 s, which flatters our 80%: in sitting 1, over 20 s, it made 376,000.

**One of the three runs at half load dipped** five times, to as little as 39,000 a second, with no election. The nodes' counters show no long round or flush. One program's section took 3.2 s, and the others' 1.6 s at most. That is not traced.

**Loading** 64 GiB caused 54 elections on that draw, and none on sitting 2's. On one core there were none while loading or measuring, but 53 while the yardstick shared the cores of the idle nodes.
A first draw of those machines gave no result of ours, by a mistake in our script.

### 250 machines of one core
THOUSAND was to wait for the targets above. We tried it since nothing had collapsed, although three were missed: FLEET's rate, its median at half load, and the median on one core.

**Its 1,000 nodes never elected a root:** not within 78 s of a common start, nor within two minutes of one that was spread over 42 s. The first machine was saturated, with 4,300 sockets and some 20,000 packets a second each way.
A new root needs an answer from every node, and asks each again after 100 ms. We believe that it never has them all at once, but did not trace it. The election after a power loss of all asks in the same way. Earlier versions [did start](scale.md#thousand) on such machines.

So we asked whether one node on each does better. Those 250 were healthy in 6 s. With 40,000 threads on 16 GiB, their faulty run lost nothing and held no needless election, but failed both time gates.
Sections passed 2 s around four moments. One was the power loss of the root's leader, with 3.2 s, one was the last cut, and two had no fault of ours near. We went no further than 250 machines.
