# An attempt to break the wide leaf, `conflicts` and spare bytes

A tester who had written none of them used debug builds, on four cores of a busy machine.

## Found

| what | outcome |
|---|---|
| Under different roots, a new field `[u64; 3]` passed for `[f64; 3]` of the same name, and any pointer for any other. | [Fixed](../bugs/spare-bytes-named-twice.md). Its test failed before. |
| A new field is forgotten when its root is removed, though an old build has carried it to another. | [Fixed](../bugs/spare-bytes-outlive-their-root.md), after this check. |
| Straight after `freight load`, `conflicts` blamed most losses on the loader, which had ended. | [Fixed](../decisions/debugging-tools.md#the-cause-of-a-conflict). |
| A writer that waited behind a reader was said to lose 49% to a section that wrote another line of the block. | Fixed: the line's readers count for such a wait. |
| `conflicts --json` printed a name's DEL and C1 controls as they were. | Fixed. |
| `holdfast.h` no longer compiled as C89 or C++98 with `-pedantic-errors`. | Fixed: those get no macros. |
| As macros, `hf_run` and `hf_begin` break a declaration of either name, a first argument with a bare comma, and with `-pedantic` a `#if` among the arguments. A call through a pointer to `run_read_only` lacks its new default argument. | Each fails to compile. The changelog has the upgrade steps. |

## The wide leaf

Nothing was lost, wrong or leaked.

| run | entries | faults | widest leaf |
|---|---|---|---|
| `ordered::fights` with seeds 1 to 3 and `ORDERED_FAULTS=32`: 36 threads in three programs, each with a model. Ascending, descending and bulk inserts, removals from both ends, and scans both ways | 200 bytes | 48 kills and 12 pauses of programs, 24 kills of a node, and 12 of all nodes, each just after a wide leaf was seen | 16 times |
| The same with seed 4, `ORDERED_CALM=400`, and 96 threads | 1,032 bytes | 24 such faults | 64 times, at 17 of them |
| C++, 200 threads, one insert in 20 undone by a throw | 16 bytes; 174,253 | | 16 times |
| The same from 64 threads | 2,048 bytes; 20,099 | one node killed | 64 times, or 4.25 MiB |
| Both sizes, with half of the inserts as calls | 15,645 and 6,479 | | 64 times, for the large |
| Python, 48 threads. Then both kinds of backup, restored, written further and cleared | 508 bytes; 5,496 | | 16 times |
| A full space of 32 MiB refuses an insert, and the map is emptied from either end | 1,028 bytes | | 16 times |

The kills were not aimed at a split's commit. C reached a wide leaf only through C++, which calls its functions.

## What else held

- `conflicts` named the true winner in four staged pairs: with cells, after the root's leader was killed, for a program built with 0.3.0's header, and in the same attachment after `upgrade --finish`. At level 2 it named the objects.
  Beside 20,000 other names it still named three. The fourth, which commits twice a second and seldom waits, was among "other sections".
- Names with escape codes, HTML and bad UTF-8 stayed text in the terminal. The live page was only read: it appends text nodes. Seven bad values of flags were refused.
- Taking the address of `hf_run`, a table of pointers with that name, and compound literals after the first argument all compile. The library has every function of 0.3.0, but for those that the changelog names.
- The case `upgrade-under-load`, and `what_cannot_be_undone_throws_or_stops_the_program`.
- C has a model of claims, a lock, a barrier and an ordered map now. It kills a program in the middle of its work, and so do those of C++ and Python, which also cover spare bytes. `snapshot_read` got its model with kills later, as did new fields in C.

## What `conflicts` costs a commit

By `bench/conflicts.c` on one node, in three rounds: 21.1 to 22.3 µs of the thread's CPU by place, 19.7 to 21.5 under one name, and 22.0 to 28.4 under 8,000 names, where most commits are sampled. The counting cannot be switched off, so its fixed part was not timed.
