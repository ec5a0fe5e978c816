# Checks of one reservation and the cheaper executor

Somebody who wrote none of it tried to break [the changes to busy lines](../decisions/one-window.md) and [to the executor](../decisions/executor-thread.md). No answer was wrong.

## Speed
`1b1e4761` and `f75d9559` took turns three times, both with the release profile. Four clusters of three nodes and six homes ran in memory, each on eight of 32 quiet cores, with 625 threads unless it says otherwise.
Runs lasted 5 or 6 s after 2 to 8, and all verified. The host stole 0.2% at most.

| a second; p99 in ms | `1b1e4761` | `f75d9559` |
|---|---|---|
| `rewrite --data 128MiB`, 5,000 threads, four cores | 12,414; 12,374; 12,550, and 569; 549; 565 | **9,105; 9,706; 9,399, and 3,965; 3,555; 3,736** |
| `rewrite --data 256MiB --zipf 0.9`, 5,000 threads | 10,995; 12,179; 11,644, and 1,229; 1,016; 1,049 | 11,762; 12,436; 11,662, and 1,032; 1,065; 1,065 |
| `rewrite --data 256MiB` | 38,561; 36,917; 41,373, and 31; 32; 29 | 37,761; 39,622; 38,698, and **46; 44; 45** |
| `accounts`, 3,000 threads | 3,773; 3,625; 4,104, and 5,017; 4,981; 4,653 | 3,957; 4,107; 3,932, and 4,784; 4,850; 4,784 |
| `trees --entries 60000` | 4,772; 6,020; 5,987, and 1,409; 446; 471 | 5,445; 5,338; 6,161, and 397; 438; 344 |
| the same, with every read in the plans | | 5,515; 5,147; 5,755, and 844; 1,245; 918 |
| the same, with every lock taken to be in doubt | | 5,315; 5,730; 6,305, and 410; 381; 328 |
| `trees` | 8,787; 9,619; 9,640 | 8,700; 9,066; 8,924 |
| `dispatch` | 22,303; 23,230; 23,145 | 24,477; 21,482; 23,522 |
| `queues --data 128MiB` | 1,909; 2,524; 2,567 | 2,550; 2,329; 2,778 |
| the same with `--calls` | 23,577; 24,079; 24,757 | **20,000; 21,753; 21,561** |
| `route`, with a cold cache | 166; 188; 198 | **123; 122; 156** |

- **The limit on tries is back,** for the first row. It costs what [its deletion had gained](../decisions/one-window.md#one-window) on very hot data. On four crowded cores, that row's p99 was then 2.2 and 5.3 s, against 8.2 and 7.3 without. It has not been timed on quiet cores since.
- **Short plans stay.** Twelve runs of the older build on the small trees made 4,772 to 7,076. Naming every read wins no rate, and doubles the p99.
- **Not traced:** `queues --calls` lost a tenth, `route` a third, and `trees` perhaps 7%. The slowest of `route`'s sections take 12 s, so its row shows only how a cache starts to fill. The earlier warming is a suspect.

## Under faults
A C program recorded each request and answer. Seven processes or more counted up six lines by calls, sections, cancelled sections, a wide one and one of 150 ms, and two of them had a timeout of 100 ms. Each also counted in a line of its thread's.
Threads slept for 6 s, stopped their process or killed it, just after reading a busy line. Then the executor was paused and killed, a node was killed, and two of five nodes were paused for 6 s.

It ran at level 3, and at level 2 with programs of 0.3.0, with nodes of 0.3.0, and with both mixed. In 45,000 answers, each success counted exactly once and in the order of time, no failure counted, and no read saw part of a section.
The slowest section that was not struck and did not meet the lost majority took 2.0 s, the wide and slow ones included. Sections with the short timeout ended within 1.6 s even then. Calls in doubt waited, as documented.

`holdfast chaos --seed 651 --nodes 5 --homes 6 --threads 6 --callers 12 --think-ms 20 --registers 64` went through 14 faults twice, among them all those of executors and callers, `hung-thread`, `short-timeout` and `long-doubt`.
**It missed the 2 s both times,** and held all else. The first run shared four cores with a build and another cluster, and its slowest took 6.0 s. The second shared them with the same run of `1b1e4761`: 2.4 s against 2.0, which passed.
That newer build had no link-time optimization and no limit on tries. With the limit back, a third run on two cores missed too, with 2.2 s.
Such a mix is [plain-beside-callers](../bugs/plain-beside-callers.md), and these runs cannot tell whether it has grown worse.

## The executor's priority
Its author had already gone back from a niceness of -20 to -10. At both, a thread or a child process that a procedure started kept that priority for life, out of the watcher's sight. Now it does not, and the guide names the priority.
Eight executors that computed for 2 ms a call on four cores starved nobody at either: a bystander's slowest section took 0.2 to 0.5 s, and nobody was fenced.

## Changed tests
| test | verdict |
|---|---|
| The two that now expect `InLine` | Slightly weaker: the bench returns only the first reply, so an early answer could hide behind it. One now demands that the read still waits, and the other that data comes. |
| `calls_beside_sections_keep_the_bound_through_slow_cells` | As strict. Only the bug's name changed, and the other bug keeps a test. |
| Those of `limit.rs` | Their removal left `HOLDFAST_TRIES_IN_FLIGHT` with no test, and `retries_do_not_shut_first_tries_out` with no limit to fill. They are back, that test now sets its limit, and `turns.rs` has two more. |

No unit test shows that a reader's lock counts as in doubt while a try is overdue.
