# Contradictions, weakened tests and flaky tests
At `b30b8ef7`, a reading of the documents and the history listed 24 statements that contradicted one another, 17 weakened tests and 13 that had failed now and then. This entry says what became of each, under the list's own numbers.
A promise that is still broken keeps its words, and points to the [known issues](../../KNOWN_ISSUES.md).

## Contradictions
| | the statement | what became of it |
|---|---|---|
| D1 | A fault never costs a right answer. | The README and the guarantees point to the known issues in the same breath. |
| D2 | One replica that keeps a write is enough. | True of [two old disks](../bugs/two-old-disks.md) now. Assumption 3 names the twin that is left. |
| D3 | A replaced machine that wakes does no harm. | Both places name [what is left](../bugs/twin-beside-old-disks.md). |
| D4 | No rule can tell. | Most forms are fixed. Each of the others has a test of the second run. |
| D5 | An old disk catches up before it votes. | P7 says that all take part in a recovery election. |
| D6 | An excused member has acknowledged nothing. | Gone, with dismissal. |
| D7 | `force` gives up only what it said. | It runs only on copies, which take no write. |
| D8 | Empty nodes found nothing over live data. | [Fixed](../bugs/all-empty.md), but for lost markers, which the guarantees point to. |
| D9 | Repair needs no operator, and otherwise blocks. | The silent losses are fixed. The invariant names the limits at which a group still blocks. |
| D10 | A power loss loses nothing, and an old copy is safe. | running.md says for how many disks that holds. |
| D11 | The header names no exception. | It points to the known issues. The guide's "loses to nobody" has the header's words. |
| D12 | The timeout is the longest that a call waits. | The header and the guarantees say which calls have it for each step, and which outlast it. |
| D13 | A crash kills two executors at most. | [Fixed](../bugs/crash-kills-executors.md). |
| D14 | No prepare is accepted 2 s after a crash. | [Fixed](../bugs/late-fenced-write.md) for batches. The invariant names the stopped clock. |
| D15 | Load alone causes no failover. | Marked as broken: [load-causes-failover](../bugs/load-causes-failover.md), [large-entry-stalls-node](../bugs/large-entry-stalls-node.md). |
| D16 | Memory stays bounded. | Results, outcomes and a program's records have caps now. The guarantees say what is refused at them. |
| D17 | Clocks decide nothing but speed. | No silence gives a disk up any more. The stopped clock is marked as a known issue. |
| D18 | "Nothing that we know of" is open. | That section says when it was written. |
| D19 | A few runs in half a million stay stuck. | Deleted. [The checks](../../bench/results/checks) have each sweep. |
| D20 | Figures of large and plain sections. | Measured again. |
| D21 | "No section" takes over 2 s, or "usually". | P6 is marked as not always met, and the README lists each miss. |
| D22 | Each changed test was checked. | [checks](checks.md#the-last-rounds-changed-tests) now has a verdict on the four commits that had none. The ledger's excuses went with forcing in place. |
| D23 | The root chooses by room, or does not. | It does, and room.md says only that. |
| D24 | What a holder of the cluster file can do. | running.md says all of it. |

## Weakened tests
| | what became of it |
|---|---|
| W1, W6 | Storms wake a twin beside an empty disk, and go on spoiling disks beside a removed founder. They still spare the states that no rule can tell. [More](../bugs/storms-spared-removed-founders.md). |
| W2 | `latent-damage` spares only the last usable copy of a page or an entry. |
| W5, W7, W8, W9 | Undone: no test excuses or demands a loss in a real cluster, and the model's walks change members. [One of its properties](../bugs/two-empty-disks-two-leaders.md) was narrowed. |
| W10 | Early forgetting is excused only where minutes run quickly or the day is shortened. Where a load dawdles, [only its readers](checks.md#rows-w10-to-w14) are held to the 2 s. |
| W16 | The outside check holds all common registers to P3, and failed writing tries to real time. Two new forgeries pass the former checker. The present one caught all twenty in a record of 230,000 commits. |
| W17 | `make test` still runs low seeds, but each open bug has a test that is expected to fail. |
| W11 to W14 | Each was [needed, or is back](checks.md#rows-w10-to-w14). |
| W3, W4, W15 | The list found them harmless or closed. They are unchanged. |

## Flaky tests
| | what became of it |
|---|---|
| F1, F4, F5 | They forced a real cluster, and went with that. The salvage's tests stand for them. |
| F2 | Its two causes are fixed: the injector's gap, and the log's unknown end. |
| F3 | Its cause is [a wait](../bugs/lone-home-old-disk-locks.md), which now has a test of its own. |
| F6, F8, F11, F12 | Mended before the list was made. |
| F7 | It passed seven runs of seven under load. Which of four causes it had is still unknown. |
| F9 | These tests judge the 2 s in real time, so an overloaded machine can fail them. They are unchanged. |
| F10 | Still open, and not in `make test`: [the known misses](../../KNOWN_ISSUES.md) have each. |
| F13 | Those of `force`, of the log's end and of readers at a hand-over are fixed. The section of 2.06 s was never traced. |

The other tests on real processes passed once at a load of 150 on 32 cores. Ten such runs are still to be made.

## The contradictions at `34c91f82`
A second reading found 17. In none was the promise given up: where the system still falls short, that is an open bug or a limit with a test that is expected to fail.

| | the statement | what became of it |
|---|---|---|
| 1 | Old disks, twins and resumed nodes lose nothing. | Directories that Holdfast left behind are fixed. [The review of the limits](limits-reviewed.md) shows why no rule can tell the rest. |
| 2 | A fenced program's writes are never applied. | It stands, but for [clocks that stand still](../../docs/reference/limits.md#clocks-that-stand-still). |
| 3 | A write is logged before it is visible. | [A procedure's run](../bugs/procedure-sees-unsaved.md) is the stated exception. Nothing of it gets out unless those writes are saved. |
| 4 | A dead program's sections are rolled back, or settled. | One that had not begun to commit is rolled back. One in mid-commit is replayed or discarded, whole. |
| 5 | Only a group without a majority blocks. | Still broken by [every-section-needs-the-root](../bugs/every-section-needs-the-root.md). [The waits for the operator](../../docs/reference/limits.md#waits-by-design) keep data safe. |
| 6 | 2 s, and a thousand nodes. | Each miss of the 2 s is an open bug. A thousand nodes [start and recover on one machine](../../bench/README.md#many-nodes-on-one-machine). |
| 7 | Others take over within a second. | [Fixed](../bugs/dormant-leader-falls-silent.md) for a dormant home. |
| 8 | A call that fails has had no effect. | The exception is the open bug [copy-gets-forgotten](../bugs/copy-gets-forgotten.md), and the guarantees no longer call it a limit. |
| 9 | Nothing leaks when a process dies. | Likewise [dead-callers-results-stay](../bugs/dead-callers-results-stay.md). |
| 10 | A try may write 16 MiB. | All documents say so, and that more may be refused. [16-MiB-refused](../bugs/16-MiB-refused.md) is open. |
| 11 | A run has every commit, or refuses. | [Fixed](../bugs/commit-after-last-backup.md). |
| 12 | Reads go on when disks are full. | Under a snapshot they stop, which is now listed: [snapshot-blocks-reads](../bugs/snapshot-blocks-reads.md). |
| 13 | Any holder of the cluster file can call, and ask for outcomes. | The header now names the key's role. |
| 14 | `trust-disks` lets any majority go on. | The README now says: with its own, whole disks. |
| 15 | Overload costs only latency, a job outlives a machine, and another version is told so. | The tests' page now names the timeout, the script's machine and 0.1.0. The last two are [open](../bugs/unsaved-job-needs-its-machines.md) [bugs](../bugs/first-release-not-told.md). |
| 16 | A plain section's output appears once, after its commit. | It now also appears after `Unknown`. Both pages say what [can be lost](../bugs/output-lost-at-commit.md). |
| 17 | A hung thread delays others for half a second, and retries always commit. | A claim doubles only for a thread that came back and lost. [slow-body-holds-others](../bugs/slow-body-holds-others.md) and [slow-link-never-commits](../bugs/slow-link-never-commits.md) are open. |
