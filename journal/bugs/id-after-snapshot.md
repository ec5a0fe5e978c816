---
status: fixed
---
# `hf_outcome` told of another copy's commit

**How it showed.** In the case `id-after-snapshot` a program resumes from a snapshot, takes its next try's id, and gets `HF_FENCED`. Another program asked about that id, and heard that it had committed.

**Found by.** The review of `b30b8ef7`, as the case `id-after-snapshot`. The project's earlier records had a form of it (A2).

**Cause.** An id was an epoch, a witness and a serial, drawn without asking anybody. The original had used the same for a try of its own, and the witness kept one bit for it.

**Fix.** An id also has a random salt, and the witness keeps the salt of each commit that a program may have an id for ([clients.md](../../crates/core/client/clients.md#copies-of-a-program)). Making `hf_id` wait for the root was weighed and dropped: it has no way to fail during an outage, and the root need not have noticed a copy yet. What is left is an id that was taken before the snapshot, which no rule can split: see [copies-share-ids](copies-share-ids.md).

**Test.** `nobody_is_told_of_one_copys_try_by_the_name_of_the_others` and `a_name_that_was_taken_in_doubt_still_serves_others_once_the_doubt_is_over` in the simulator. `--copies` now ends with a third program that asks about every try.

**Cost.** Wire version 37 and disk format 18; ids that an earlier release gave out are `HF_INVALID`. One `getrandom` and 9 more bytes for each commit. A commit whose id was taken beforehand costs each replica of its witness 10 to 20 bytes for as long as the outcome is kept, where it cost one bit; that counts towards the node's memory. An id's check has 64 bits, where it had 96. A copy that asks about a failed try may be told `HF_FORGOTTEN` where it was told `HF_CONFLICT`.
