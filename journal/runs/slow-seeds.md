# The simulator's seeds that missed the 2 s under one fault

## Fresh seeds
At `9e93b870`, each run with single faults and their time bounds:

| mode | from | seeds | missed |
|---|---|---|---|
| `--regime one-at-a-time` | 110,000,000 | 1,500 | none |
| `--cells --replaced` | 110,100,000 | 1,500 | none |
| `--calls --regime one-at-a-time` | 110,200,000 | 1,500 | 110201130 |
| `--limps --regime one-at-a-time` | 110,300,000 | 1,200 | none |

No reader failed without a fault, and no answer was wrong. A miss that comes once in 3,500 runs, as [that of a starved program](../bugs/limping-seeds.md) did, can hide in so few.

## Calls
In 110201130 a call took 2.22 s. It waited among plain sections for 0.6 s, was handed to another executor, met a failover of its home, was declined, and took 0.7 s more in its caller. Round trips took 25 to 50 ms, since the cells' nodes could afford a packet only every 5 ms.
That is the sum of bounded waits which [plain-beside-callers](../bugs/plain-beside-callers.md) describes, and it is still open.

Seeds 4573, 4774, 5898 and 6002 replay at `b30b8ef7`, with 2.03 to 2.26 s. All four have cells, and a packet every 3 to 5 ms. They are [calls-through-slow-cells](../bugs/calls-through-slow-cells.md).
Seeds 4654, 5180, 5395 and 5779 belong to a still older version, and were not replayed there. At `74369617` they pass, with 0.66 s at most, but a seed's run shifts with the code.

## A section of 2.06 s
Seed 22770823 of `--cells --replaced` replays at `b30b8ef7`. No leader changed during the section. It needed three busy lines, and its first three tries were each queued, for up to 0.6 s at a time, and lost.
A try that was queued started no claims, so only the fifth try claimed, and that took 0.2 s. This is [overtaken-in-line](../bugs/overtaken-in-line.md), whose fix has such a section claim from its third try on.

## Two readers
Seeds 21140214 and 24330680 of `--cells --replaced` replay there too. In each, a home was handed over by plan while a reader was open, and the successor refused its next read as `Stale`, 8 ms and 100 ms later.
So both have the cause of [reader-loses-at-hand-over](../bugs/reader-loses-at-hand-over.md), and `versions::a_young_reader_outlasts_a_hand_back` stages it.

## A newcomer and late answers
A replica that was catching up [once raised the term](bugs-simulator.md#a-newcomer-deposed-a-healthy-leader) when no account showed a leader, which late answers could bring about.
It now stands only if the accounts show that the admitted members cannot elect one of themselves, and only with the best log. Neither depends on who leads, so a hand-over cannot fool it.

`grey::nor_does_one_that_gets_some_accounts_late` holds two accounts back across a hand-over, and demands that the term rises once. It fails if those two conditions are taken out.
