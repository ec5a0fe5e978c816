# A call takes effect once, whoever runs it

**The problem.** A call about a busy line is run by an executor, in another process, as part of a batch. The caller, the executor and any home may die or be cut off
at any moment, and there may be two executors. Yet the call must take effect once, return that run's output, never end as `HF_UNKNOWN`, and respect its caller's fence.
All that must be cheap, since one home may see 100,000 calls a second, with 40,000 waiting.

## Who decides
These were weighed on paper. Only the last was built.

| | why not |
|---|---|
| The caller sends to the executor, and each batch writes completion records into the space. | A caller whose executor is silent needs a section of its own to close the record, on a line that the executor holds. The records need an allocator. And no home would know whose fence applies. |
| A call is one of its caller's tries, in the witness's ledger of outcomes. | This was the first plan. That ledger keeps an outcome for two minutes after its acknowledgement, which for results of 4 KiB would be 49 GB. And the coordinator's records of its own tries would need an exception each. |
| **Calls have serials and a ledger of their own, at the busy line's home.** | Chosen. It is RIFL's rule, with the server that keeps the records separate from the one that runs the code. |

That home is the call's *witness*. It hands the call to an executor and takes part in the batch, and its logged yes holds the result. It says yes only if the call waits there,
was handed to that executor, and is in no other prepared batch. A call with a record, or one that has been acknowledged, never waits again. The executor has no part in this
rule, so nothing that befalls it can change an answer.

A caller that gives up asks the witness to close the call. If a batch with the call is prepared, the answer waits for that batch's decision. So a failure is told only from the log.
A result is told a little sooner: once the yes is applied and the leader knows the decision, which is also when it makes the writes. The next leader may then log the
acknowledgement before the decision, and the ledger allows for that.

## One poll instead of many timers
Reads are sent again when they are late. For calls that would be 100,000 repeats a second just when an executor has died, with their inputs. So a process *polls* each of its
witnesses four times a second, and the answer lists the calls that wait there, as ranges. Any other is sent again. That one step repairs a lost call, a lost answer and a failover.
The poll also acknowledges results, and echoes the witness's clock as a prepare does. Calls lapse when their caller's echo is two seconds old, which is P3 even if no fence can be logged.

In a test, 3,000 calls wait for six seconds and are sent once each. In a profile of the six nodes under `queues --one --calls`, the functions of the waiting calls and their
ledger, with all B-tree code, had under 2% of the samples. That was at 14,000 calls a second, on a machine with a load of 55. We have not run a witness at 100,000.

## The callers' fences
It is not enough for the witness to check the fence. It may say yes before the fence, while another participant gets its prepare afterwards, when somebody has already read
that home's lines unchanged. So every participant is told all the callers' epochs, refuses those that it knows to be fenced, and proposes a time within a [lease](fences.md) that covers them.

Which lease? A caller's own would cost it a stamp, and every fence in the cluster ends it. We first used only the node's, which covers all epochs that its view does not fence. That is safe.
But a home that cannot hear the root has no lease after the next fence, and every batch touches that home. In a staged test only 16 of 872 calls then went through an executor in three seconds.
Now the executor lends its own lease, if its view is as new as that lease and fences no caller. With that, all of them do, and they are over 5,000.

## Wrong guesses
- **That a second executor costs only a moment.** Under load the first volunteer was slow to open its sessions, so a second was asked. New calls went to the older of the two, but the younger
  kept those that it had. Each took the other's lines, until the calls had been stopped so often that they were declined. Hundreds then ran as plain sections on the busy line: 42 a second,
  and the slowest took 66 s, though each took effect once. The witness now takes a procedure's calls back when its choice changes.
- **That an ended epoch's account can go after a day,** since its fence refuses repeats. But a program that is put back to a snapshot asks about a call that it has acknowledged, would
  hear "closed", and would send it again under a new epoch. [The same trap](outcomes-in-doubt.md) had been met with tries. One number stays for each epoch.
- **That acknowledgements of an unknown epoch can wait** until the view has it. At a home that cannot hear the root, results would have piled up for as long as that lasted.

## What cannot be had
- A witness cannot tell a dead caller from one that is cut off. So the results that a dead process had not acknowledged stay [for a day](expiry.md): those of its calls in flight, and of its last 250 ms.
- A copy of a program may ask about an id that the other copy has acknowledged, and a witness that was forced on may have lost a commit. Neither "it ran" nor "it did not" can be said
  then, and the call ends as `HF_FORGOTTEN`.
- A new leader cannot know whether the executor that had a call still lives, so [it counts as lost](../bugs/crash-kills-executors.md).

## Tests
`testing/sim/tests/suite/calls` runs the real executor. It strikes the caller, the executor, each leader and the whole cluster at each of a call's eight steps, with that step's message
either on its way or held back. Crowds of callers check that each value is returned once and in real-time order. Nine planted bugs are each caught by a staged test.
