---
status: limit
kind: unseen-code
summary: A shared procedure in C or Rust gets the executor's value of a thread-local variable, or of one that its declaration leaves out or that changes later. Only the compiler pass could show what it reads: without that, a false declaration and a true one give the library the same arguments.
workaround: Declare all that it reads, or pass that as input. Or do not share it.
tests: [`a_shared_procedure_sees_a_variable_that_its_declaration_leaves_out`](../../crates/ffi/tests/suite/calls.rs)
---
# undeclared-state: a procedure reads the executor's value of a variable that was not declared

**How it shows.** A program declares that its procedures depend on nothing, and one of them reads a global or a thread-local. Once its line is busy, it gets the executor's value.

**Found by.** A model reading the documents.

**Cause.** A [declaration](procedure-reads-globals.md) is taken on trust.

**Why no fix keeps calls.** Take two processes of one build that have declared the same, and a procedure that returns a byte of its process. Let that byte be equal in one run and differ in another.
The library gets the same arguments in both runs, so it can treat them differently in only three ways:

| way | why not |
|---|---|
| Compare the processes' memory | The byte may be anywhere that a pointer leads, and any two processes differ somewhere. [A hash of only the executable's variables](procedure-reads-globals.md#where-it-cannot) already parted four identical ones. |
| Watch the procedure's loads | Without instrumentation that takes page faults. Every procedure reads its process's own pages: the table by which it calls `hf_read`, the stack guard, `malloc`'s state. They hold addresses that differ, and nothing tells them from a setting. So every call would be declined. |
| Run each call in its caller too, before it commits | Then the busy line's value travels to the caller and back for each call, which is a section. That was measured: about 110 calls a second in place of 7,000 to 11,000, and 8.7 s for the slowest. |

Each ends with no call running in another process. A program gets that today by declaring nothing, which is the default. `plain::call` is instrumented, and has no such gap.

**What was tried.** Two narrower guards were built as a small C program that is linked with the library.

- **Hide only the executable's variables during a run.** Protection keys could do that for one thread, but the test machine has none (`pkey_alloc` fails). `mprotect` does it for all threads. With a variable hidden for half of the time, 142,601 of another thread's 1,170,501 `read` calls into it failed with `EFAULT`, which no handler sees.
- **Keep a call in its thread if that has changed a thread-local variable.** After one section the thread's variables differed from their first values in 42 bytes of the C library and 91 of Holdfast's, which in Rust is a part of the executable. In C the executable alone can be compared, but a counter that no procedure reads made it differ too. So correct programs would lose their executors, and globals would still get through.

**It was wider than this.** It took no declaration at all: `hf_define` and `Space(file)` gave a procedure an executor in its own process, where 799 of 800 busy calls read another thread's thread-local.

**Fix.** Such calls stay in their threads, and `depends_on` is gone: [unwatched-calls](../decisions/unwatched-calls.md). A false declaration in C or Rust is the program's fault, and stays a limit.

**Tests.** `a_c_procedure_sees_its_callers_variables_and_thread_locals`, `a_lambda_that_is_not_watched_stays_in_its_thread` and `a_procedure_that_is_not_shared_stays_in_its_callers_thread`.
