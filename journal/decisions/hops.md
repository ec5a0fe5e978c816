# Fewer waits at each hop

[The cluster](../../crates/core/server/cluster.md#the-timetable) has the design. **The figures in the tables are simulated.** [Real machines](../runs/pins-on-fleet.md) have timed them since.

## The problem
On FLEET a section is [two rounds of hops](../runs/where-the-time-goes.md), and each hop between machines takes about 2.5 ms where an idle one takes 1.5.

## Method
[hops.patch](../trials/hops.patch) has the test and the switches: 64 machines in 8 x 8, 128 homes, 60,000 sections a second, with [pins](pins.md). A hop takes 0.6 ms and a random 0.7 more on average, and a packet is affordable every 83 us.
Before pins that gave a median of 44 ms and a p99 of 80, where FLEET had 50 and 86. Its data is smaller, so more tries meet. Each row is one run of 0.2 or 0.3 s; two runs of one setting differed by 0.1 ms in the median and 2 in the p99.

**Rounds take no time there, and packets cost nothing.** On FLEET they cost much: periods of 2 to 5 ms [gave the same median](../runs/fleet.md#where-the-time-goes). So we took only what is quicker with no more packets.

## One envelope
A read waits for its gateway's row, for the corner's column, and on the way back for both again. Three things were wrong.

1. A step was a quarter of the period, about 1 ms, and a hop takes longer. So most envelopes just missed their column, and waited for a whole period.
2. A gateway was quiet or busy by the packets that it really sent. The timetable saved some, so it turned quiet, sent at once, and was busy again. It always spent its whole allowance, at random phases. That hid the first fault.
3. An envelope always left by the row, even if the column left sooner.

| | median, ms | p99 | stamp and reads | commit | packets a second, median machine |
|---|---|---|---|---|---|
| before | 35.4 | 66.8 | 14.3 | 21.1 | 7,230 |
| always on the timetable, alone | 38.1 | 72.7 | 15.4 | 22.3 | 5,320 |
| that, and steps a hop and a half apart | 35.1 | 66.9 | 14.0 | 20.6 | 5,360 |
| those, and the corner that leaves first | 33.6 | 65.3 | 13.0 | 20.3 | 5,360 |
| those, with steps two hops apart | 33.7 | 64.4 | 13.1 | 20.4 | 5,350 |
| **those, with a period of 3 ms instead of 3.4** | 32.4 | 61.6 | 12.6 | 19.5 | 6,010 |

So the median falls by 8% and the packets by 17%, which is far from the fifth off each hop that we wanted. On 64 real machines of one core, [other steps made no clear difference](../runs/fleet.md#where-the-time-goes), and 50 and 100% were among the worse.

**We first left the period alone,** since the one real trial under overload preferred a longer one. But those runs were too short: the period was still that of the idle cluster, and rises to 4.3 ms after a second or two.
Under lighter loads, warmed up for 1.3 s, keeping to that was slower than wavering had been. So a round trip now counts only by half, once the links send no more than a quiet gateway may. That is 3 ms here, and no change on machines of one core.

| median in ms; packets a second | 9,000 sections a second | 20,000 |
|---|---|---|
| before | 29.3; 8,620 | 34.5; 7,730 |
| the three changes | 34.1; 4,930 | 36.3; 4,500 |
| **those, and a period of 3 ms** | 31.3; 6,040 | 32.3; 6,000 |

Just above the load at which a gateway turns busy, the median is still 7% worse.

## What lost
Each row is one change to "before".

| | median | p99 | packets a second |
|---|---|---|---|
| followers vote | 32.8 | 63.4 | 13,760 |
| entries leave at once | 34.2 | 63.5 | 9,840 |
| always on the timetable, with a period of 2 ms | 30.6 | 57.8 | 8,960 |
| no timetable, but a gap of 3 ms on each link | 36.0 | 68.1 | 5,810 |
| a relay asks at every step | 34.6 | 65.4 | 7,240; the busiest machine 18,100 instead of 9,900 |
| links within a machine send at once | 34.8 | 66.6 | 7,270; within the machine 6,300 instead of 3,600 |
| a program's lane rests a quarter as long | 35.4 | 66.8 | 7,230 |

**Followers' votes** gain 7% for nearly twice the packets, and a shorter period buys twice that for a quarter more. Their entries also leave at once, since a report names the voters of its round, and that is half of their gain.

## Retries
Between 1.2 and 1.5% of the sections retried in every row, and about as many confirmed their reads once more. Those make up the slowest hundredth. A loser must wait for the winner's decision before it can read again, so it takes about two sections' time
whether it is refused or waits. We found no way to shorten that but quicker hops.
