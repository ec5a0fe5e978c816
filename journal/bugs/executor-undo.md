---
status: fixed
---
# executor-undo: another's call lost the executor's own updates

**How it showed.** With no fault, a variable that a program changed only under its lock lost thousands of updates, while that process was the executor of a `plain::call` whose body changed the same variable.

**Found by.** The review of `b30b8ef7`, as the case `executor-undo`.

**Cause.** The executor ran the body to its end, writing in place, and only then saw that older memory had changed, undid that and declined. It held none of the process's locks, so both the write and the undoing raced with the process's own threads.

**Fix.** The run is declined before its first write to memory that it did not allocate, and before a free of such memory, which used to be dropped in silence. Reads are held to the same rule: see [procedure-reads-globals](procedure-reads-globals.md).

**Test.** `no_block_writes_the_executors_variables`: a pure function in the body looks at the variable just after the write, and fails if it has changed in an executor.

**Cost.** In an executor, each store outside the body's frames looks up the run's allocations. No call is declined that was not before, but for one that frees older memory.
