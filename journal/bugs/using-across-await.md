---
status: fixed
---
# fiber-writes-to-other-section: `->` went through another fiber's section (fixed), and using-across-await (fixed)

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `coroutines_keep_their_sections_apart` in `fibers.cpp`. What follows tells of 0.3.0.

**Found by.** A model testing the C++ clients. Release 0.2.0 has it too.

**How it showed.** Two fibers of one thread each ran a transfer, and yielded between its debit and its credit. The first committed only its debit.

**Cause.** A thread had one slot for the section that `->` uses, and each body put back what it had found there. That is right only if bodies end in reverse order.

**Fix.** The library lists each thread's bodies and `Using`s (`crates/ffi/src/scopes.rs`). A second one walks its stack, to learn whether the first is among its callers. If not, the slot is cleared, and each access finds its own by the end of its stack.
The list is on the heap, since a fiber may be dropped with its stack, or end on another thread.

Three later finds are [heap-using-not-found](heap-using-not-found.md), [shared-stack-fibers-mix](shared-stack-fibers-mix.md) and [moved-fiber-uses-old-thread](moved-fiber-uses-old-thread.md).

**Cost.** Two small allocations for each try, and a walk of the stack for each inner one. While several fibers of a thread have sections, each access through a `Ptr` walks its stack, and a fiber that has none gets `Invalid`. A walk took about 2.4 µs in one run.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`.

## using-across-await

Coroutines share their thread's stack. Two that each keep a `Using` across a `co_await` make the same calls, on the same stack, as one function with two nested `Using`s, where the newer must win. So the older one's accesses go through the newer one's section.
A body or a `Using` that moves to another thread likewise finds that thread's section, or none.
Fibers that share a stack and each keep a `Using` on the heap are like coroutines, since nothing of it is swapped with their stacks. [Greenlets are now told apart](copied-stacks-look-alike.md).

**Tried.** A coroutine's `Using` lies off the stack, so a prototype refused each access while a thread had two such. The coroutines got `Invalid`. So did a program with no coroutine, which works in 0.2.0: it keeps a section and its `Using` in an object on the heap, and nests two of those (`the_newer_of_two_kept_scopes_wins`).
Both make two `Using`s off the stack, from one place, in a function that then leaves the stack. The library hears nothing of a suspension or a resumption. So whatever it does with the next access, it does for both, and one needs the newer section and the other the older.

| not built | why not |
|---|---|
| Refuse a commit while a newer `Using` is alive | It misses coroutines that end in reverse order, and refuses the nested program if that commits its outer section first. |
| Search the heap before a `Using` for a coroutine's frame | It reads memory that is not the library's. Nor would it show which coroutine runs, or on whose behalf. |

**Test.** The same, in its case `so_do_coroutines`, expected to fail.
