# A commit waits for a stamp of its own

**The problem.** A program and two of its home's three machines are stopped for 10 s, clocks and all, as a hypervisor can stop them. The root runs on, and fences the program.
It wakes, writes and commits, and the commit succeeds, 7 s after the fence. The simulator showed that with nothing cut off.

All three defences are blind to it. The program's stamp is young by its own clock. The prepare's echo is young by the home's. And the lease only orders the write before the fence,
which it may, since nobody has looked at that home. The history is strictly serializable, so the model, which judged only the order, was content. But a program that
was declared dead, and whose work another took over outside the space, must not be told that a later write succeeded.

We had filed this under [late-fenced-write](../bugs/late-fenced-write.md), as something that no fix could close. That proof is about a prepare that is already on its way. It says nothing of a commit that has yet to be called.

## Options
| option | result |
|---|---|
| Compare more clocks | Not built. Any clock that is asked can have stood still too. |
| The home asks the root before each yes | Not built. A home that is cut off from the root would stop serving, and it can be stopped just after the answer. |
| Ask for the stamp beside the prepares | Not built. A try has committed once all homes have logged yes, so a refusal would come too late. |
| Ask for a stamp when the commit is called, and send the prepares after it | Chosen. It needs no clock, no message and no state that was not there. |

The model of fences came first. It now has the call of the commit as a step, and a second property: a commit that is called after the fence fails. Without the rule it finds the run above.
With the rule both properties hold in all four scopes.

## The whole kind
| way to write | before | now |
|---|---|---|
| A write, an add, or a try that only has an id | Committed after the fence. | Refused. |
| A large try, which is staged | Refused: its echoes wait for a stamp that is asked for after its barriers. | Refused sooner. |
| A call after its caller's fence | Refused: the batch's stamp is asked for after the call has run, and must spare the caller. | The same. |
| A batch after its executor's fence | Refused: its try opens when it is sealed. | The same. |
| A try that writes nothing and has no id | Succeeds, as of its stamp. | The same. It has no effect to refuse. |

The first sketch asked when the commit left the queue for admission, and asked for batches too. Asking as the commit arrives is just as safe, and lets the wait in the queue overlap the round trip.
A batch would have paid a round trip for nothing, in the one pipeline that all calls share.

## Cost
One round trip to the root for each commit that follows a read. The commits of a round share one ask. A try that only writes pays nothing, since its first stamp is asked for at its commit.

| measure | before | after |
|---|---|---|
| One-way trips until a transfer returns, in `one_commit.trace` | 8 | 10 |
| Crossings of a grid of cells | 6 | 8; the median on the simulator's cube is 100 ms, where the test allowed 84 |
| `rewrite` on four busy cores, with the first sketch | | 4 to 38% less in eight noisy pairs, median 9% |
| `rewrite` on BOX, thousands a second | 38.6, 36.5, 39.4, 31.2, 41.3 | 41.1, 33.7, 31.6, 35.7, 37.3; the median is 7% lower |
| Its CPU for a section, median | 404 us | 422 us |
| A lone thread's median section, ms | 3.12, 2.99, 3.31, 3.14, 3.34 | 3.23, 3.28, 3.50, 3.73, 3.25 |
| One counter under 64 threads, a second | 543, 559, 478, 569, 564 | 587, 559, 548, 516, 591 |

The last four rows are `ee9808d7` and `307c47d1` in turn, on a quiet machine of 32 cores, all verified. The loss of rate is within the spread of the runs.
A section keeps its claims during that round trip, so we expected a busy line to serve fewer sections. The counter does not show that.

## What it did to the tests
Tests of copies had a copy send its prepares into dead connections. It now needs the root first, so they let it have its stamp and hold back its beats and prepares.
One test kept passing and no longer staged anything: `a_write_comes_after_the_commit_that_read_what_it_overwrites` relied on commits with old stamps. Only its planted bug showed that.

The new timing also made seed 239 of `--calls` show an older fault: with no fault in the cluster, a section took 8.5 s. An executor's word that it keeps a line from a younger section crossed the recall of an older one,
and the home took it for the answer to that. So the oldest section was told that it was queued, gave up its lines at another home, and lost them, 200 times in the same rhythm. The word now names the recall that it answers.
`a_section_that_is_older_than_a_call_is_not_queued_behind_it` stages the crossing.
