---
status: fixed
---
# two-empty-disks-two-leaders: the model found two leaders in one term

**How it showed.** A random walk of the model emptied two of three disks during a change of members, and found two leaders in one term. The walks with unlimited empty disks were then made to keep their members fixed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L15.

**Cause.** The walks are back, and found it again. A leader applies a change that leaves fewer voters. The other two have not applied it, and elect one of themselves. Both are emptied. The first recovers with them, and may use the same term.
The forgotten leader cannot have confirmed a write, since it takes none before it has applied the change, and then it needs the disk that is left. All that it can commit is its own first entry, which is empty.

**Fix.** The code needed none: the model's property was too wide. It counted a term that no process can ever meet again. With unlimited empty disks, the winner of a recovery election now takes a term out of the model's tree if its leader is gone, it committed
nothing but an empty entry, that first entry is its only one, no log has it, and no late message of it would be taken by anybody. Every other second leader, and every other lost entry, still fails the check.

**Test.** In `testing/model/tests/models/recovery.rs`: `a_term_that_is_forgotten_with_its_voters_disks_does_no_harm`, and four scopes of `random_walks_find_nothing` that move with unlimited empty disks.
The long form of those walks also showed that a rule which had passed for spare is needed, and the code has it: `no_admission_is_logged_behind_a_pending_change`.

On the code, the simulator's `members::a_term_that_is_forgotten_with_its_voters_disks_loses_no_write` stages it in a home of two replicas that replaces one. The term does get a second leader, and the simulator's own check says so,
so the test makes it forget the first. A write is not confirmed while the first leads, and commits under the second. The first one's late messages do no harm, and the replicas agree. That is one schedule, of a home and not of the root.

**Cost.** None.
