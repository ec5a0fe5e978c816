# Outer variables revert at an exception only on request

**Problem.** These two bodies are the same to the runtime: a local write, a shared write, and a throw. The first is right only if the local write is undone, and the second only if it is kept.

```c++
shared.push_back(todo.front()); todo.pop_front(); throw Full();
++truck.version; if (random() % 1000 > 200) throw TooHeavy();
```

Release 0.3.0 kept it, and [lost the element](../bugs/exception-drops-moved-data.md). Release 0.4.0 undid it, and [the search never ended](../bugs/throw-reverts-variables.md). We first looked for a rule that breaks neither program. All options but the last were only reasoned.

| option | result |
|---|---|
| Undo only the local memory whose bytes have reached the space. | The drawn number reaches the space too, in a later draw or the same one. And `pop_front` writes nothing that does. |
| Refuse when a section throws twice from the same reverted state. | It catches the endless search, but no reverted counter, and it refuses a right program that tries a full queue again. |
| Refuse when the program next reads a reverted variable. | Code outside sections is not instrumented. |
| The exception's type says that it means it. | `at` and `stoi` throw types that the program does not own. |
| **Refuse, unless the body has called `plain::undo_on_throw()`.** | Built. The log already has each byte's first value. A transfer that writes, checks and throws, and changes no outer variable, needs nothing. |

A byte that was written and has its first value again does not count. Nor do `errno`, the standard streams' formats, and letters that are about to be printed.

**Pointers in the exception.** Taking each word of the exception for a pointer would have been simpler. But its padding and its strings' unused ends are full of stale addresses, as [the stores to the space](../bugs/typed-pointer-slips.md) and [the statics](../bugs/static-stale-bytes.md) showed, so right programs would be refused at random.
Only typed stores count. Noting all of them would slow each section, so they are noted only while the try has a live exception.
