# The dispatch loop, declined calls, removals and the backup's brake

By a model that wrote none of the code, with C++ programs on the release build of `cb7fbda9`. Three nodes and all programs had four cores to themselves, on a machine whose other cores and disk were busy.
No answer was wrong, and nothing was lost. The programs were not kept, and their checkers were not tried on planted errors.

## The dispatch loop
A worker takes one of 50,000 shipments from 512 shards, searches about 2,000 of New York's towns in a read-only section, and commits the route. A feed commits 20 times a second. The runs took 6 or 8 s each, in turn.

| dispatches a second | threads | 0.4 | 0.3.0 (`3d4daf35`) |
|---|---|---|---|
| pop, search, commit | 32 | 844, 744, 707 | 836, 743, 810 |
| | 256 | 1,334, 1,203, 1,227 | 1,201, 1,045, 1,086 |
| claim, search, complete | 256 | 1,083, 1,035, 1,232 | |

The feed kept 20.0 commits a second in every run. The 150 to 300 of [an earlier check](../decisions/claims.md#figures) on shared cores did not come again.

**Under faults,** in one run, four processes of 64 threads claimed. A fault came every 2 s: 40 kills and 27 pauses of workers, each of 6 s, and 16 kills and 17 pauses of nodes, of 1 to 5 s. Workers' faults overlapped with each other and with those of nodes, but only one node was stopped at a time.

- None of 241,860 confirmed completions was repeated or lost, and 1,042 late ones were refused. The space counted 223 more, as workers were killed before they could log theirs. Each shipment was queued once at the end.
- A lost worker's claims were back after 3.45 s at the median and 4.74 s at most, in 67 cases, as seen by a program that looked every 100 ms. The six slowest all came 2 to 4 s after a node's fault. So 5 s leaves little room, and the earlier check's 5.02 s still stands.
- The feed kept its rate, and its slowest commit took 0.65 s.

## `stats()` and declined calls
Of 640 calls that read a global, C++'s `stats()` counted 640 as run in their callers. `holdfast conflicts` counted 640 as declined, in text and in JSON, and left out what lay before the period. It refused periods of `0s`, `2d` and `x` clearly. Two things could be clearer:

- A global, an exception, printing and a clock all get one reason, `by_procedure`, whose text lists them all.
- A call whose body sets a name has two rows: its declines stand under its file and line, and its waits under the name.

## The ordered map's removal
A reading of `shrink` and `even_out` found no fault. In 22 runs, 16 to 256 threads of two processes filled a map with up to 102,400 keys and emptied it again.
Each thread's operations follow from its count of steps, which the same section stores. So a third process could compare 13,510 scans, half of them downward, with a `std::map`. Every returned value was compared too.

| varied | |
|---|---|
| keys | 8 bytes, and 960 for a deep index; wide leaves of all three widths |
| order | ascending, descending and scattered, in all nine pairs for inserts and removals |
| removals in | sections, calls that went to an executor, both at once, and loads |
| a full space | in 13 runs, where another process kept taking the nodes that were freed |
| kills during the removals | 44 of workers, 16 of nodes |

No removal got `NoSpace`, and the heap's count of blocks and bytes was as before after each run. Whether `even_out` ever gave up for want of room cannot be seen from outside.

## The backup's brake
Nodes had `--memory-budget 8MiB`, a program rewrote 96 MiB, and the backup's writes were slowed to 24 MB/s and then hung for 20 s. With the default budget, backups of 16 and 256 MiB needed no limit.

| the program's MiB a second | |
|---|---|
| before the limit | 37 to 53 |
| under it, and for the first 10 s of the hang | 3 to 6 |
| for the rest of the hang | 48 to 55 |
| once the backup went on | 3 to 8 |
| after its end | 54 to 57 |
