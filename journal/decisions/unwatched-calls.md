# unwatched-calls: code that nobody watches stays on its own thread

**Problem.** Three listed bugs had one cause: an executor ran machine code that was written for another thread. They were [undeclared-state](../bugs/undeclared-state.md), [call-sees-passing-zone](../bugs/call-sees-passing-zone.md)
and [unchecked-closures](../bugs/unchecked-closures.md). We had thought the default safe, since an undeclared procedure [stayed in its process](../bugs/procedure-reads-globals.md). That guess was wrong: it still moved to the library's thread.
With 16 threads on one counter, 799 of 800 calls of an `hf_define` procedure returned another thread's thread-local. With `plain::call`, none did.

| option | result |
|---|---|
| Keep an executor in the procedure's own process | 3,500 calls a second for one program of 64 threads, and wrong for any thread-local. |
| Keep `depends_on` for C++ lambdas | One declaration covered every lambda of a program, its libraries' too, so nobody could check it. Taking values apart had [its own bugs](../bugs/depends-on-skips-fields.md). |
| Only `plain::call` travels | No word is taken on trust. But C and Rust would have no calls: 110 a second at a busy line, and 8.7 s for the slowest among 100 programs. |
| `plain::call`, and procedures that C or Rust share one by one | Chosen. |

The rates are those of [the earlier measurement](../bugs/procedure-reads-globals.md#where-it-cannot). So a default call on a busy line drops from about 3,500 a second to about 110, until its program shares it.

An unshared procedure has no id and is offered to no executor. `Space::call` passes its own address as the input, so it needs no search for pointers and no state for each thread, and takes any captures and any result.

## What sharing takes on trust
Each of these would need the library to see a procedure's loads, which takes the compiler pass.

- **Its declaration.** Two runs that differ only in an undeclared byte give the library the same arguments. [undeclared-state](../bugs/undeclared-state.md) has the argument, and two guards that failed.
- **A zone that does not change for a moment.** The C library counts no such changes, and [four ways to get a count](../bugs/call-sees-passing-zone.md) failed.
- **That it checks its input.** Bytes have no type, and an index does as much harm as a pointer.
