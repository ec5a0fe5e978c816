# An exception undoes its whole section

**Problem.** An exception dropped a plain section's writes to the space, and kept its local ones. So whatever crossed the border was lost or doubled.
Two releases answered that by tracking: owners in both passes, moves in the containers, inverses for inner sections, spacers and a list of dropped blocks.
It still [lost elements](../bugs/exception-drops-moved-data.md), and [refused sections that lost none](../bugs/pure-result-refused.md).
Then a model that reviewed the list ran `shared.push_back(todo.front()); todo.pop_front(); throw`. That loses the element with no move at all, so no tracking can close it.

| option | result |
|---|---|
| Track more | Cannot see a copy and a pop. |
| Refuse every exception after a change | Reasoned. Sound, but `write, check, throw` is how most people write a transfer, and they would lose their exception's type. |
| Undo all, and copy the exception out | Reasoned. The ABI records an exception's destructor, but no copy constructor. |
| Undo all but the blocks that the exception's bytes point to | Reasoned. It cannot see that the exception has taken an older buffer, which the undoing gives back to its first owner, so both would free it. |
| **Undo all but what a dry run of the destructor frees** | Built. |

**Design.** The destructor's twin runs on a second log, which is then undone. The blocks that it freed are spared, with the references that standard exceptions in them hold to their messages.
So are blocks that only the exception points to, for `throw new Error`, unless they [have taken an outer variable's pointer](../runs/checks-0.4-cpp.md). If the destructor touches anything else, the section throws `Invalid`.
An exception before the first change undoes nothing, as before: that half was always sound, and programs report through outer variables there.

An inner section cannot be undone alone, so its exception must leave the outer one too. The refusal comes when a handler ends, and not when it begins, since libstdc++'s containers catch and throw again.

What the section printed still appears. Dropping it would be more uniform, but would silently lose the line that says why it threw, which 0.3.0 promised.

**What a dry run must not do for real.** Each of these needed a line or two, and the first prototype had none of them.

| | |
|---|---|
| A `shared_ptr`'s atomic count | Atomic writes to the try's own blocks had no log. In a dry run they get one. |
| A pure function, which might free a handle twice | The passes now announce each pure call, and the section throws `Invalid`. |
| A stream's locale, and printing | Skipped. |
| `~bad_cast` and its kin | We took them for empty, and called them as they were. They set the virtual table, which the test found with GCC at `-O0`. They now have a stand-in that does nothing. |

**Cost.** Outer variables revert, at first with no error and now [only on request](reverting-on-request.md), and an outer section can no longer go on after an inner one's half-done writes. Both have an upgrade step. A pure call costs one more call, and a container's move or destruction one fewer; neither was timed.

**Test.** `plain::exceptions`. Its model runs 800 random sections, half with forced restarts, and failed on the old runtime at its seventh.
