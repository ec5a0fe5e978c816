# A `Ptr` guesses nothing

## The problem
A `Ptr` is eight stored bytes. Up to 0.3.0 its `->` worked in any section, and for that it had to guess two things.

- **Which section?** That of the newest scope on the caller's stack. The library sees no switch of fibers, so it walked the stack, and left marks on it.
- **Which bytes?** `->` lent a copy of the object. A method may leave its `sizeof`, so the headers listed derived classes, looked for last arrays, kept a mirror of the space, and caught faults in it.

Each fix bred the next bug. Ten were open, and five of them gave wrong answers: [ptr-reads-outside](../bugs/ptr-reads-outside.md), [using-across-await](../bugs/using-across-await.md),
[read-only-whole-apart](../bugs/read-only-whole-apart.md), [tableless-frame-on-fiber](../bugs/tableless-frame-on-fiber.md) and [copied-stacks-look-alike](../bugs/copied-stacks-look-alike.md).

## The options
| option | result |
|---|---|
| Go on mending | The library sees neither switches nor accesses, so no rule can be sound. |
| A guard that carries the section, as in `section[p]->field` | It ends the first guess. The second stays, with its mirrors. Not built. |
| `->` is a bare cast wherever `plain.hpp` is included | Built as a prototype. A leftover `->` in `Space::run` then faults, and the program ends: with a message after `plain::use`, and without one before. |
| **A cast behind one call, whose original throws and whose twin does nothing** | Chosen. The pass already knows which code runs in a section, so nothing is guessed, on any thread or fiber. |

Without `plain.hpp` the operators stop the build, with the same words. They ask whether a template that only `plain.hpp` defines is complete, so the order of includes does not matter.

gdb used to find the open section in the scopes' slot. Its script now looks for a `holdfast::Section` among the variables of the selected frame and its callers, so programs keep nothing for it.

## What it costs
Programs that used `->` with a `Section` must change, and machines without the pass have only `load` and `store`. The checking mode no longer sees a `Ptr`'s index.

One run of `bench/access/run`, built without link-time optimisation, on a machine with four times as much work as cores. So only the columns compare, and only roughly.

| | `load`, `store` | plain section, by `Ptr` | plain section, by pointer |
|---|---|---|---|
| ns to write once | 265 | 318 | 233 |
| ns to read ten times, in a writing section | 19 | 30 | 29 |
| the same, in a read-only section | 23 | 6.7 | 4.1 |
| a search of all New York's roads, in local times | 2.6 to 2.8 | | 2.0 to 2.8 |

The call behind `->` costs 2 or 3 ns. A read-only `load` is a call into the library, where `*p` had [a table of pages](cost-of-an-access.md). That table would again have to hear of C's `hf_retry`, so it stays with plain sections.
