# Names of sections, gdb and ThreadSanitizer

**The problem.** In a model's trial as a new user, `conflicts` and the slow log named no code. gdb printed `{id = 0, kilos = 0}` for `{7, 1200}`. ThreadSanitizer gave nine warnings for one thread with one section.

## Names

A name in each prepare would tax every commit, and one in each retry would need tables in the homes' leaders. But the program itself learns on which line it lost. So it counts by name, and the counts
ride on its beats to the root, as the latencies do. `conflicts` joins them to the homes' lines by address. The price is that only the loser is named. On a busy line every writer soon loses.

## gdb

| way | verdict |
|---|---|
| Make the reserved addresses unreadable, so that gdb gives an error | On paper. It prints nothing useful, and gdb reads a value before it asks a printer. |
| Call into the stopped program | On paper. A fetch needs the I/O threads, so other threads would run too, and the section may be in the middle of a call. |
| An `operator->` for gdb that returns the object | Tried: "Attempt to take address of value not located in memory". The copy now goes into a buffer in the library. |
| gdb attaches by itself, and the library logs a try's writes while it is watched | Built. |

A printer alone leaves `a->b->c + 1` wrong, since gdb has no hook for its own reads. So the script writes pages into the reserved addresses. A debugger can use those, while the program still faults.

## ThreadSanitizer

It sees the library's `malloc` and `memcpy`, but not Rust's locks. `called_from_lib` silences exactly those. A weak `__tsan_default_suppressions` in the header worked with GCC, and lost to the weak one in
Clang's static runtime. It is now a strong symbol in a COMDAT group.

Threads may also hand local data over by a section. One clock for all sections would be quiet too, but would hide any race with a section between its two sides. So lines have clocks of their own, and the
test's race has two whole sections between its writes.
