---
status: fixed
---
# endless-copy: a node never caught up beside large sections

**How it showed.** A program set one word in each of four million records, once a second. A node that came back with an empty disk began copy after copy, and caught up only when the program had ended. Checkpoints starved in the same way.

**Found by.** The review of `b30b8ef7`, as the case `endless-copy`.

**Cause.** A stream gives up when it has gathered too many patches, and one such section makes more than that. It was begun again under the same load. A copy that did end could be wasted too, if the entries behind it were trimmed before the follower had loaded it. Nothing reported either.

**Fix.** Each such failure makes the home's leader hold its writers back for the next attempt, to an eighth of the last rate, until the checkpoint is written or the follower has caught up. A follower reports its own checkpoints' failures with each message. `status` names the step, the count and the cause, also for a file that does not fit on the disk. The bound on patches now follows the memory budget.

**Test.** `outrun::` in the simulator's suite: a copy, the entries behind a copy, and a checkpoint at a leader and at a follower. With the holding back taken out, those three fail. `a_step_that_keeps_failing_is_named_with_its_cause` has the words.

**Cost.** After one failure, a home's writers together change at most 9 MB a second (19 on one machine), for as long as the next copy or checkpoint takes. A larger section waits for all that time, and may time out. With a budget under 256 MiB, streams overrun sooner than before. One more number in each message between replicas.
