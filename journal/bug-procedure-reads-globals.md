# procedure-reads-globals: a procedure sees the executor's variables

**Fixed for plain pointers, for libraries, and for the values that a Rust closure captures. Open for the rest of C, Rust and `Space::call`.**

**How it shows.** Two processes of one build differ in a global variable, or in what `arg` or a Rust closure's captures lead to. A procedure that reads it gives its caller's answer while the line is quiet, and the executor's once it is busy.
The variable may also be a pointer to a library that was loaded after the definition.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A15.

**Cause.** A call runs in another process, and only its input travels.

**Fix, as far as it goes.** With plain pointers every load goes through the runtime. An executor now declines before it reads any memory but the body's frames, captures and allocations, and the parts of modules that never change.
It also declines before `getenv`, and before a function that was built without the pass and only reads, such as `strcasecmp`. All libraries that are loaded at the definition count in [a procedure's id](bug-other-body.md).
So do the bytes of a Rust closure's captures. C's `arg` does not: it is an address, which says nothing of what lies there.

**Why the rest is open.** Other procedures, and pure functions, are machine code whose loads the library does not see. Hiding the process's variables from one thread takes protection keys on all of its data and heap, and the C library and the
procedure's own allocations live there too. Comparing the variables of two processes fails on every pointer and counter among them. That was tried: a hash of the executable's variables, taken at the definition, differed among all four processes of a test that runs one build with the same settings, so none would share an executor. And it would not cover the heap, or a later change. Running each call in its caller would be right, but is the end of calls.

**Test.** `no_block_reads_the_executors_variables`, and for captures `two_bodies_under_one_name_never_run_each_others_calls`. The open part: `a_c_procedure_sees_its_callers_variables`, which is expected to fail.

**Cost.** A `plain::call` that reads a global variable, or calls such a function, runs in its caller. In an executor, each load outside the body's frames is checked.
Processes whose Rust closure captures a pointer, a reference or padding mostly no longer share an executor. They take turns at a busy line, as two builds do. With many programs that [misses the 2 s](bug-captures-split-executors.md).
