# Names of sections, gdb and ThreadSanitizer

**The problem.** In a model's trial as a new user, `conflicts` and the slow log named no code. gdb printed `{id = 0, kilos = 0}` for `{7, 1200}`. ThreadSanitizer gave nine warnings for one thread with one section.

## Names

A name in each prepare would tax every commit, and one in each retry would need tables in the homes' leaders. But the program itself learns on which line it lost. So it counts by name, and the counts
ride on its beats to the root, as the latencies do. `conflicts` joins them to the homes' lines by address. That named only the loser. `watch` still counts so.

## The cause of a conflict

A second trial asked for "feed loses to dispatch on `world.graph.weight`". The weights never reached the top ten, since each line lost only once or twice.

| way to name the winner | verdict |
|---|---|
| A name's hash in each prepare, and the last writer's kept by line at the home | On paper. It is exact, but every commit would pay a cache miss or so for each page, and it changes the hottest message. |
| The root tells programs which lines to watch | On paper. It needs an answer through the cells, and misses losses that never come twice on one line. |
| Each program samples its commits, and the command matches them with the losses | Built. A commit pays one atomic add. Of each name, 16 commits are sampled for each doubling of their number in a second. |

Misra and Gries's rule, which the names used, drops exactly the lines that lose once. Now rare neighbours give their counts to one of them, so a list keeps its sum and an array its share.
A loser's own retry writes the line too, which by itself would have a lone feed lose to itself. Leaving out one commit for each line still blamed it for 43% in a staged test. So a section is its own rival only if two of its name were held up at once, and a large block's average counts where no rival was seen.

The samples have no times. Straight after `freight load`, its loader was named the winner of most losses, though it had ended before the first. Leaving out the periods without losses would not do, since its last second borders on the first loss.
So the root drops the samples of a section that ended before any loser's midpoint. One that caused under half of each loser's losses, and then ended, goes unnamed.

The heap stores no types. So the command searches from the roots, each path in turn, for a few seconds, and guesses the rest by size.
Only an executor knows why it declined a call, and in C++ only the caller knows the call's place. Both report the procedure's id, so no message of the calls' protocol changed.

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
