# undeclared-state: a procedure reads the executor's value of a variable that was not declared (open)

**How it shows.** A program declares that its procedures depend on nothing, and one of them reads a global or a thread-local. Once its line is busy, it gets the executor's value.

**Found by.** A model reading the documents.

**Cause.** A [declaration](bug-procedure-reads-globals.md) is taken on trust.

**Why no fix keeps calls.** Take two processes of one build that have declared the same, and a procedure that returns a byte of its process. Let that byte be equal in one run and differ in another.
The library gets the same arguments in both runs, so it can treat them differently in only three ways:

| way | why not |
|---|---|
| Compare the processes' memory | The byte may be anywhere that a pointer leads, and any two processes differ somewhere. [A hash of only the executable's variables](bug-procedure-reads-globals.md#where-it-cannot) already parted four identical ones. |
| Watch the procedure's loads | Without instrumentation that takes page faults. Every procedure reads its process's own pages: the table by which it calls `hf_read`, the stack guard, `malloc`'s state. They hold addresses that differ, and nothing tells them from a setting. So every call would be declined. |
| Run each call in its caller too, before it commits | Then the busy line's value travels to the caller and back for each call, which is a section. That was measured: about 110 calls a second in place of 7,000 to 11,000, and 8.7 s for the slowest. |

Each ends with no call running in another process. A program gets that today by declaring nothing, which is the default. `plain::call` is instrumented, and has no such gap.

**Test.** `so_does_one_whose_declaration_leaves_a_variable_out`, which is expected to fail.
