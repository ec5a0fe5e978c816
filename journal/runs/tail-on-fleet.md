# Why sections took over 2 s on FLEET

A model made this study of `4d75c084`, with no profile, and all runs verified. **The slow sections go back to single slow machines, whose effect several mechanisms prolong.** The cures ran only in the simulator, and are partial.

The runs had 64 shared machines of four cores, 128 homes, 64 GiB and 40,000 threads, and each ran once. `flat1` and `flat2` were flat out. `half1` had pauses of 220 ms. `fault1` had pauses of 200 ms, and lost three machines for 10 s each: by a power loss, a cut of the root's leader, and a pause.
The yardstick made 348,275 a second before them and 385,647 after, with a p99 of 400 ms and a slowest section of 2.7 and 3.0 s. A probe of each core and link, which shares no code with Holdfast, ran throughout. In `flat1` it saw no stalled core and no slow echo, so the 15 s are Holdfast's own.

## Where the time goes
| | flat1 | flat2 | half1 | fault1 |
|---|---|---|---|---|
| sections/s | 215,034 | 254,649 | 131,494 | 139,784 |
| took/limit, s | 45/25.1 | 30/19.8 | 30/paced | 130/paced |
| half/90%/last machine, s | 13.8/28.8/45 | 12.3/17.8/30 | 20.2/24.4/30 | 19.9/23.2/57.4 |
| p50/p99/slowest, ms | 129/1,188/15,370 | 136/469/2,446 | 64/330/1,889 | 68/317/4,504 |
| cores, %: node/program/other | 23/16/26 | 24/17/27 | 20/11/27 | 19/11/26 |
| disk wait/idle/stolen | 3/28/3 | 2/28/2 | 4/36/2 | 3/34/3 |
| loop runs/awaits a core | 70/19 | 72/19 | 56/19 | 54/18 |
| last machines | cell 2 | 6 limping, 7 its heir, 12 robbed | 1 robbed, cell 2 | victim 17, cell 2 |

The limit is the same sections at the yardstick's 385,647 a second. Shares count up to the 90%; fault1's cover the whole run, since `bench/phases tables` crashes there.

## Every section over 2 s
| run | cause | sections | share | slowest, s |
|---|---|---|---|---|
| flat1 | open while node 2's homes failed over | 21,025 | 65% | 10.1 |
| | queued at those homes | 4,322 | 13% | 4.5 |
| | in cell 2: asleep after losses | 3,654 | 11% | 15.4 |
| | in cell 2: slow reads and commits | 2,030 | 6% | 3.7 |
| | on machine 2: mostly awaiting a turn | 1,355 | 4% | 7.9 |
| | on a robbed machine | 34 | 0.1% | 3.1 |
| flat2 | on machine 12, half stolen | 14 | 100% | 2.4 |
| fault1 | asleep, while relay 7 was half stolen | 21 | 54% | 4.5 |
| | on machine 51, half stolen | 18 | 46% | 2.2 |

half1 had none. The injected faults cost other machines 1.7 s at most. Only sleeps show directly; the rest is inferred from time and place.

- **Queued:** 44% name home 2 first, against 5% ordinarily. With home 66, that is nearly all.
- **Asleep:** all but one had lost on the same line twice at most.
- **Turns:** machine 2's first reads took 2,189 ms at the median. Its retries, which need no turn, read in 418.
- **Machine 2 was slow in spells.** The yardstick's threads cost the median there in one run, and 1.8 times that in the other. Its duties add little: the root's loops ran 73–75% of the time, others 68–70%.
- **The failover** left home 2 leaderless for about a second. Home 66 went back after one second, with 5,887 prepared tries. Node 3 seemed silent to machine 4 alone, and kept its own homes. Why is unknown: its longest round took 309 ms.

**A new bug: commits chase their homes' clocks.** `Waiting::check` works out `awaited_ask` afresh each time. Once trips exceed 250 ms, every reading is over a second newer than the last, so a commit of many homes keeps finding another to wait for. One simulated commit waited 5 s while 90 asks were answered. Cell 2's real commits took up to 3.8 s before the failover, and the others' 1.4, which fits.

## `saturated_machines_that_stall_keep_the_bound`
Five seeds gave 2.2, 2.0, 3.0, 2.4 and 2.6 s. Each of their 25 sections over 2 s met two or three stalls. Thirteen lost on a line, 11 had a try aborted without a conflict, and none slept.

In one seed, all 13 tries settled as aborted had met `Vote::Unsure`, the answer to an overtaken prepare; 12 left just as a machine stalled. Neither tripling `settle_ms` nor `cure-chase` helped. With stalls 3 s apart, one of two seeds still took 2.3 s. *Reasoned:* the unknown timer is the one that sends envelopes another way.

## Tests and cures
[Seven tests](../../testing/sim/tests/suite/tail.rs) failed at that commit: sleep, chase, return, blame, slow leader, turns and failover. The last uses a cut, and fails narrowly.

Below, 16 simulated machines make about 670 sections a second, flat out. Then relay 2 becomes 2.5 times slower. Figures cover seconds 5 to 10 after that, over three seeds.

| variant | sections/s | over 2 s | slowest elsewhere, s | tests cured; old ones broken |
|---|---|---|---|---|
| `4d75c084` | 431–449 | 9–18 | 4.3–5.2 | |
| `cure-sleep`: only for a line lost repeatedly | 434–445 | 7–17 | 4.3–4.5 | sleep; 0 |
| `cure-chase`: await one ask | 449–478 | 10–21 | 3.6–3.8 | chase; 0 |
| `cure-relay`: skip a straggling relay | 448–449 | 4–8 | 2.1–3.4 | blame; 0 |
| `cure-window`: waiting doubles it | unchanged | | | none (turns: 8.2→3.3 s); 0 |
| `cure-return`: silence counts as lagging | not run | | | return; 2 |
| those five | 438–452 | 5–14 | 2.0–3.5 | |
| `cure-shed`: home by home, after 2 s | 596–625 | 3–19 | 1.5–4.3 | none; 1 |
| all six | 612–618 | 10–13 | 2.3–2.9 | those four; 2 |
| **all six, seconds 10 to 15** | 633–641 | **0** | 0.9–1.1 | |
| shed after 0.5 s | 611–630 | 0 | 1.0–1.3 | with the five: all but turns and failover; 5 |
| never sleep¹ | not run | | | sleep; 2 |
| judge programs by reads too¹ | 436–475 | 10–17 | 2.3–4.4 | blame; 1 |
| no excuse for saturation¹ | 425–449 | 9–16 | 3.0–4.3 | 0 broken |
| root and relays apart; 2 still relays¹ | 464–495 | 12–18 | 3.1–4.0 | 1 broken |
| `4d75c084`, the slow machine without duties | 503–521 | 2–10 | 2.1–3.6 | |

Single cures ran limping, starved, saturated, stolen and scale, less four long tests. ¹Without scale.

**We took [sleep](../bugs/limping-program-sleeps.md), [chase](../bugs/commit-chases-clocks.md), [relay](../bugs/cell-blamed-for-relay.md) and [window](../bugs/window-starves-late-program.md).** They are a few lines each, and together passed all 107 tests of those suites. [`cure-return`](../trials/silence-lags.patch) breaks two tests of `stolen`, by an election and a section of 2.2 s.

**Only [shedding](../trials/shed-homes.patch) restores the rate and the bound,** and nothing keeps the bound in the first 5 s. It breaks `a_surge_on_the_nodes_loops_costs_only_latency`, which forbids elections beside a machine 1.8 times slower. The quick form, with the five, collapsed machines of one core. Its threshold, rounds of 50 ms, is unchecked on real machines. [slow-machines](../decisions/slow-machines.md) records an earlier form. Spreading duties does not suffice, and neither deletion worked.

## Why 60 to 70% of the yardstick
| CPU, µs a section | node | program | kernel and others | all | cores busy | KB sent |
|---|---|---|---|---|---|---|
| yardstick | 113–122 | 71–74 | 224–239 | 408–435 | 59–61% | 22 |
| flat2 | 233 | 164 | 263 | 660 | 66% | 25 |

Packets (1.2 a section) and tries (1.06) match the yardstick's. **Node and program each cost twice as much,** which is nearly nine tenths of the gap. The node's single loop takes 178 µs and has work 90% of the time, while 28% of the cores idle.

*Reasoned:* the one change that gains most is the profiled build, which gave 1.15 times on BOX: about 290,000, or 76–84%. Shedding only rescues bad runs: flat1's calm seconds made 250,000.

[One patch](../trials/tail-switches.patch) has all the variants and the seeded harness.
