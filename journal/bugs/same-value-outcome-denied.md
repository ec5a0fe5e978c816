---
status: fixed
---
# same-value-outcome-denied: a try that committed was said not to have

**How it showed.** A try took its id, and assigned `p->state = 1` or called `hf_map_insert` where that value was there already. `hf_commit` said `HF_OK`, and `hf_outcome` then said `HF_CONFLICT`.
A program that replays the tries which did not commit would repeat it, over what others have written since. No fault is needed.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** Typed updates write only the bytes that differ. A try without writes only confirmed its reads, and never told its witness. The promise is "for a try that wrote", but the program cannot know that this one did not.

**Fix.** A try that is not read-only, and whose id was taken before its commit, commits through its witness even without writes.

An id that is first taken after such a try has committed names nothing that the cluster has seen. The first fix left that case, as a tester pointed out. Such an id now has a fixed salt, by which any program's library knows that it committed.
An older library still asks the witness, and gets `HF_CONFLICT`.

**Test.** `rules::a_try_that_changes_nothing_has_the_outcome_that_its_commit_had`, on real nodes.

**Cost.** Such a try costs what any commit does: its reads are locked and validated, it is logged, and it can end as `HF_UNKNOWN`. Other tries are as before.
