# A long beat where cores are short

**The problem.** With all of BOX on four cores a section takes 35 ms, nearly all of it waiting for a core. Yet each node ran 1,400 rounds and 330 flushes a second, as if it were in a hurry.
In a profile the logs' threads took a seventh of all the CPU, and the loops' system calls a ninth. [Earlier trials](timeline.md#the-programs-cpu-stays-where-it-was) of resting, gathering and spacing had gained 7% together.

## Method
[These switches](../trials/beat-switches.patch) took turns in shuffled slices of 100 to 200 ms, within verified runs on a quiet machine of 32 EPYC cores.
Each column is one run. Standard errors are 2 to 4%. Figures are thousands of sections a second, and the nodes' microseconds for each.

| | four cores, one lane | four cores, two lanes | eight cores |
|---|---|---|---|
| as it was | 17.5; 120 | 15.7; 153 | 24.9; 169 |
| the nodes under `SCHED_BATCH` | 18.2; 111 | 17.0; 137 | 25.2; 164 |
| no helper threads | 16.6; 123 | 16.0; 149 | 24.8; 165 |
| a shared beat of 4 ms | 17.2; 118 | 17.4; 135 | 27.5; 146 |
| that, and rounds 0.5 ms apart | | | **27.6; 137** |
| a shared beat of 8 ms | 18.2; 104 | 19.7; 112 | 27.1; 131 |
| that, under `SCHED_BATCH` and without helpers | 16.9; 105 | 19.2; 109 | |
| those, and rounds 1 ms apart | 17.6; 100 | **20.2; 101** | |
| a beat of 8 ms, no helpers, and `sched_yield` after each round | 18.3; 101 | 18.8; 114 | |
| a beat of 12 ms, under `SCHED_BATCH` and without helpers | 17.0; 98 | 19.5; 105 | |

With a *shared beat*, every leader appends only at multiples of the period, by the machine's clock, and a log waits a sixth of it for the others' entries. At 8 ms that took the flushes from 2,470 a second to 920.

**The earlier trials had two blind spots.** One lane is the limit whatever the nodes do: it left a sixth of the cores idle. And each node kept its own phase, so a log met other leaders' entries at all times.
On a busy machine, with errors of 4 to 7%, a beat of 10 ms made 14.9 thousand and 750 flushes if it was shared. With each node's own phase and flushes 6 ms apart it made 13.8 and 950.
Gathering only behind an entry that is on its way made 13.8 and 1,250.

## When it pays
| | no beat | 2 ms | 4 ms | 8 ms |
|---|---|---|---|---|
| 32 cores, on a throttled disk, with errors of 6% | 45.1 | 44.4 | 41.9 | |
| four cores, 160 threads | 10.0 | 9.5 | 10.7 | 10.0 |
| four cores, 16 threads | 2.06 | 1.92 | | |

So the beat needs a shortage of cores and many open tries, and is best at about a quarter of a section's time. A node cannot see that time. It goes by how long tries are open at its leaders,
which is their number over their rate, and takes the longer of 4 and 8 ms that is within four fifths of that.

- **The shortage cannot set the length.** A loop wanted its core about twice as long as it had it, in every row for four cores, because the nodes all wake at the beat.
- **Nor can the number of open tries.** It is the same on four cores and on eight.
- **It is only for a cluster on one machine.** Others share no clock, and those with cells have the [timetable](timetable.md).

`SCHED_BATCH`, yielding and doing without helpers added nothing to the beat, and were not taken.
Nor was confining the nodes to two or three of the four cores, to keep their code in the caches: in slices on the busy machine that lost 3 to 8%.

## The rule itself, and its tuning
A second sitting, on another such machine, gave [the rule and some overrides](../trials/beat-overrides.patch) turns. The rule then also allowed 2 ms, and wanted 48 open tries for each leader.

| | no beat | the rule | always 4 ms | always 8 ms |
|---|---|---|---|---|
| four cores, two lanes | 12.5; 175 | **16.3; 127** | | 15.0; 136 |
| four cores, one lane | 13.3; 156 | 13.8; 140 | | 14.1; 141 |
| four cores, two lanes, 200 threads | 9.0; 239 | 9.3; 236 | 11.9; 183 | |
| eight cores | 27.0; 155 | 26.9; 132 | 28.5; 134 | 28.3; 113 |
| 16 cores, where the rule chose no beat | 35.0; 178 | 33.6; 183 | 30.7; 169 | |

In the first row the rule chose 8 ms, so its last two figures differ only by noise, and the gain is about a quarter. At 200 threads it mostly stayed off, which was a loss. So it now wants 24 open tries, and never takes 2 ms, which had paid little or nothing.
With two lanes, a log that waited a twelfth, a sixth and a quarter of the beat made 1,570, 1,030 and 890 flushes a second, so it waits a quarter. Five or 16 rounds in a beat gained nothing over eight.
A beat of 12 ms made 17.3 thousand there, but no more than 8 ms in the first sitting. **The tuned rule was not timed on a quiet machine.**

On 32 cores, with the directories in memory and errors of 1%, no beat made 77.1 thousand. Forced beats of 1, 1.5, 2 and 3 ms, with no rest between rounds, made 75.6, 78.1, 75.4 and 68.5. So the main job gains nothing from this.
