# The last check of the promises

By a model that wrote none of the code, with [one script](../../testing/audit/promises/README.md). [The list of promises](../../bench/results/checks/promises.md) has each result.

## Why a new client
Chaos and the audit record no claim, lock, barrier or ordered map, restore no point of a folder, and have dozens of threads.
Their checkers infer an order from what was read. Here each write appends its tag to a chain in the space, so the data itself says which requests took effect, and the judge only replays them.
The risk is that a chain orders what the collection should have ordered. So most chains belong to one thread each, and the writers of the ordered map's series meet only in the range that they read.

## The first pass, on `37a14dbd`
Each run had four cores of a machine with a load of about 150. [The record](../../bench/results/checks/2027-01-10-promises.json) has all nineteen runs. Nothing was lost, and no answer was wrong.

| found | in | now |
|---|---|---|
| A program that comes back from a cut keeps all others from a busy line, for 2.3 to 2.8 s. | `crowd`, and one of four further cuts | Open: [returning-caller-holds-line](../bugs/returning-caller-holds-line.md) |
| Sections conflict on different lines of a cold page, against the guarantees. One lost 33 times. | `chaos-cold` | Open: [cold-page-is-one-line](../bugs/cold-page-is-one-line.md) |
| A dead worker's jobs were back after 3.1 to 3.4 s, where the guide gave the fence "up to 3 s". | `short`, `faults`, `crowd` | A matter of wording |

Two mistakes were the check's own, and the record has only the runs after them.
The library that holds a replay first held the thread that opens the directory, so the node never listened, and `replay` and `cold` stood still after the second kill. And `box-queues` was given a flag that its program lacks.

Two wrong guesses: the first miss looked like the overlap of two faults, until it came after a cut alone. The second looked like crowded cores, until the same faults without `--cold` took 0.8 s at most.

## A second seed
[Six scenarios ran again](../../bench/results/checks/2027-01-10-promises-2.json) with the library of `d0aa5310`, whose ordered map removes in a new way. Five held, `crowd` too, which did not meet its bug this time.
In `grow` one allocation was refused just after its program had seen the larger size. That is open: [size-before-room](../bugs/size-before-room.md). The scenario is unchanged, so it fails whenever it meets that moment.

## The last pass, on `cb7fbda9`
[All twenty runs](../../bench/results/checks/2027-01-10-promises-3.json) took ten minutes on eight cores, of a machine with a load of about 60. Nothing was lost, and no answer was wrong. The scenario `full` was new, and had passed one trial just before.
`chaos-cold` failed again: two sections took 2.2 and 2.7 s, in 45 and 31 tries, the first with no fault. `crowd` and `grow` passed, but their bugs are not fixed: each takes a race.

## Spare bytes
On `d0aa5310` and nodes of 0.3.0, a program of 0.3.0 removed the root that had named some spare bytes, in six ways. In some an old build held the value in its memory meanwhile, or the space had stored no spare bytes yet.
Each time either the old build or the one with another name was refused. A control with no earlier name opened its root.
