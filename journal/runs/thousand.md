# THOUSAND on 250 machines

## The question
Where do a section's time and a machine's packets go with 1,000 nodes on 250 machines of one core? One machine cannot say: its packets cost a tenth as much, and no host takes its cores.
[The decisions](../decisions/thousand.md) follow from these runs.

All are from 2027-01-10, on shared virtual machines, and each is one run. Each machine ran one program of 160 threads, where the set-up has four of 40. `bench/phases` was not run: its sampler took 2 to 3% of the one core.

## The first draw
The hosts took 11% of the mean machine's time, and 36 to 66% of the worst tenth's. The code was `1b1e4761`. Counts are the mean machine's, for each second.

| | the yardstick | 750 homes on 1,000 nodes | 250 homes on 250 nodes | 250 homes on 1,000 nodes |
|---|---|---|---|---|
| data; pauses | 62 GiB; 850 ms | 16 GiB; 800 ms | 8 GiB; 800 ms | 12 GiB; 1 s |
| sections a second | 35,200 | about 5,800 | 28,000 | about 18,600 |
| median; p99; slowest, in ms | 229; 1,252; 3,402 | about 5,500 | 477; 2,179; 6,808 | 808; 3,870; 9,882 |
| verified | yes | not finished | not recorded | not finished |
| the core is busy | 42% | 71% | 55% | 67% |
| packets to other machines | 1,330 | 1,600 | 1,130 | 1,240 |
| of those, with data: the gateway's; the other nodes' | | 610; 640 | 930 | 700; 300 |
| flushes | 285 | 630 | 245 | 350 |
| the nodes' loops | 6% | 20% | 14% | 22% |
| the tunnel's processes | 21% | 23% | | 20% |

Rates that say "about" are scaled from 4 and from 20 machines that logged every section. The last column had the trial's switches, with a window that left out the latest tenth of the homes.

- **The fixed costs fill the core.** With 750 homes it was 71% busy at 23 sections a second. Each node pays four packets, up to three pairs of flushes and about eleven wake-ups in each period, whatever they carry.
- **The root's first machine was saturated,** with 0 to 3% of its core idle. It also relays, is a corner, and leads home 0. Its gateway ran for 6% of the time and waited for the core for 86%.
- **Nine tenths of a section passed before its first read returned.** The windows were shut, since some home was always late. But with no window at all the rate was no better, since the cores were full.
- **About three elections a second** had no fault behind them. Most were hand-overs by [the rule about stolen time](../decisions/one-verdict.md).
- **The 1,552 connections of 0.3.0's run were not ours.** The machines' tunnel holds 1,494. The four nodes had 79 ends, of which 39 were busy.
- **The benchmark's own barriers are slow.** When 250 programs each allocated at once, [one took 52 s](../bugs/first-blocks-take-turns.md), and the last beats took 70 s in all.

## The second draw
The hosts took 7% of the mean machine's time, and 64% of the worst one's. The code was `918bd3cb` with [switches](../trials/thousand-switches.patch), no limit by losses, and no profile.
It had 1,000 nodes, 250 homes, 64 GiB and pauses of 750 ms. Loading took about 115 s. One run of 620 s began with 27 slices of 9 s, and ended with 300 s of faults. It verified all 23.8 million acknowledged sections.

| | sections a second | median, ms | p99 | slowest |
|---|---|---|---|---|
| the yardstick, with no fault | 42,500 | 156 | 715 | 2,471 |
| one slice with 0.3.0's window, and no other switch | 37,800 | 240 | 980 | 4,100 |
| **the faulty 300 s,** with the switches that were kept | **38,800** | 230 | 940 | **9,713** |

The faults were two power losses, two cuts and a pause of 10 s, a minute apart. One cut hit the root's leader. The median and p99 are rounded down to two digits, and include the programs that were cut off or paused.

**The targets are missed, but for the median's,** which is 1.5 times the yardstick's. The cores were 30% idle, so shorter pauses might have given the rate; we did not try.
In most seconds some section took over 2 s, with a fault or without. The five slowest programs' worst were 4.6 to 9.7 s, and the median program's 3.2 s.
The few slow sections that we read had retried once or twice, mostly at homes 15 to 20. Of 30 elections, 11 were for the faults. Most others replaced a silent leader, or handed its home back.

## FLEET
Do the same switches hurt 64 machines of four cores? The same build ran on 32 GiB, with the switches off and on in turn, in slices of 6 or 7 s. Both runs verified. The hosts took 9 to 19% of the time, and the yardstick did not run.

| | thousands a second | median, ms | p99 | slowest, s |
|---|---|---|---|---|
| pauses of 400 ms, off | 83; 83; 79 | 69; 70; 80 | 260; 270; 440 | 0.8; 0.9; 1.3 |
| on | 82; 83; 80 | 74; 73; 79 | 280; 230; 340 | 1.0; 0.8; 1.1 |
| flat out, off | 235; 129; 157 | 140; 250; 210 | 520; 1,200; 1,100 | 1.6; 5.1; 5.0 |
| on | 177; 157; 169 | 190; 200; 190 | 750; 960; 880 | 2.3; 3.7; 2.9 |

They make no difference that this draw can show. FLEET's targets stay missed.
