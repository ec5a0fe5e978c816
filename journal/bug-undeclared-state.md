# undeclared-state: a procedure reads the executor's value of a variable that was not declared (a limit)

**How it shows.** A program declares that its procedures depend on nothing, and one of them reads a global or a thread-local. Once its line is busy, it gets the executor's value.

**Found by.** A model reading the documents.

**Cause.** A [declaration](bug-procedure-reads-globals.md) is taken on trust.

**Why it stays.** The library cannot see the loads of code that is not instrumented. Comparing all writable data would part every two processes, and page protection cannot tell a procedure's reads from the C library's.
Running each call in its caller too would need the busy lines there, which is what calls avoid. `plain::call` is instrumented, and has no such gap.

**Test.** `so_does_one_whose_declaration_leaves_a_variable_out`, which is expected to fail.
