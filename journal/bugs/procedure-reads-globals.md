---
status: fixed
---
# procedure-reads-globals: a procedure sees the executor's variables

**Fixed,** unless a program declares less than its procedure reads.

**How it showed.** Two processes of one build differ in a global variable, or in what `arg` or a Rust closure's captures lead to. A procedure that read it gave its caller's answer while the line was quiet, and the executor's once it was busy.
So the mistake passed every small test, and showed only under load.

**Cause.** A call runs in another process, and only its input travels. The header forbade such a procedure, but nothing told a program that it had one.

## Where the library can watch
With plain pointers every load goes through the runtime. An executor declines before it reads any memory but the body's frames, captures and allocations, and the parts of modules that never change.
It also declines before `getenv`, and before a function that was built without the pass and only reads, such as `strcasecmp`. All libraries that are loaded at the definition count in [a procedure's id](other-body.md).
So do the bytes of a Rust closure's captures. C's `arg` does not: it is an address, which says nothing of what lies there.

## Where it cannot
Other procedures are machine code whose loads the library does not see.

| option | result |
|---|---|
| Hide the process's variables from the executor's thread | Not built. It takes protection keys on all of its data and heap, and the C library and the procedure's own allocations live there too. |
| Compare the variables of two processes | Tried. A hash of the executable's variables differed among all four processes of a test that runs one build with the same settings. Nor would it cover the heap. |
| Have the program declare its state, and run an undeclared call in its own thread | Measured below. It would make thread-local variables right too. |
| Have it declare, and give an undeclared procedure an executor in its own process | Chosen. |

For a long time we took the choice to be between wrong answers and no calls at all. But it is only the default that has to be safe. The declaration is hashed into the procedure's id, and a procedure without one gets a random id,
as code that was made at run time already did. So neither the protocol nor the nodes changed.

Calls a second on one counter, and the slowest call. Three nodes and all programs shared four cores of a busy machine, in a build without LTO. There were three runs of 5 s each, taken in turn, and the counter was right after each.

| programs × threads | declared | executor in its own process | in its own thread |
|---|---|---|---|
| 1 × 64 | 3,232 to 3,671; 0.05 s | 3,539 to 3,771; 0.06 s | 101 to 121; 0.70 s |
| 8 × 32 | 10,865 to 11,661; 0.07 s | 3,115 to 3,263; 0.14 s | 106 to 124; 2.49 s |
| 100 × 10, resting 0.1 s between calls | 6,908 to 7,546; 0.17 s | 414 to 451; 3.13 s | 102 to 136; 8.74 s |

The last column is the path that `stays_in_caller` takes, for a process whose exit would go unheard.

C++ declares once for a `Space`, and not at each call. A process executes lambdas that it has never called, so it must know their state from the start.
A Rust closure's captures still count beside the declaration. Without them [a captured `Vec` would no longer split executors](captures-split-executors.md), but a forgotten capture would give wrong answers.

**Test.** `a_c_procedure_sees_its_callers_variables`, which used to fail, and `so_does_one_that_declares_them`; for C++ and Rust, the two that end in `leaves_its_process_only_for_one_that_has_declared_the_same_state`.
For plain pointers, `no_block_reads_the_executors_variables`, and for captures `two_bodies_under_one_name_never_run_each_others_calls`.

**Cost.** Programs that have not declared take turns at a busy line. One loses nothing, eight lose two thirds, and a hundred miss the 2 s. A `plain::call` that reads a global variable runs in its caller.

**What is left.** The declaration is the program's word. A variable that it leaves out or changes later, or a thread-local one, is still the executor's.
