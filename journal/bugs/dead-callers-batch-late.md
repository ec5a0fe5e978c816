---
status: fixed
---
# dead-callers-batch-late: an executor spoke up for a dead caller

**How it showed.** It was found by reading, and has now been staged. A caller dies. One home of its batch sleeps, hears nothing from the root, and gets the prepare 5 s later. It accepted it.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A10.

**Cause.** A home holds an old prepare until its coordinator shows that it lives. A batch's coordinator is the executor, which did live.

**Fix.** A home refuses a batch whose echo is not young (`Leader::validate`). And a batch is sent only under a stamp that [spares](late-fenced-write.md) all its callers, so no home accepts it after a caller's fence.
To have the executor not answer the home's challenge would not do, since any later prepare of its process is an answer too.

**Test.** `calls::aftermath::a_batch_is_not_accepted_long_after_its_caller_has_died` and `nor_from_the_moment_of_its_callers_fence`.

**Cost.** A batch that takes over about a second to reach a home is lost and runs again, and in the end its calls run in their callers. So is one that meets a jump of a home's clock,
or that goes out while its process is getting a large try through a narrow link.
