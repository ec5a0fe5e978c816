# fiber-writes-to-other-section: `->` went through another fiber's section (fixed), and using-across-await (open)

**Found by.** A model testing the C++ clients. Release 0.2.0 has it too.

**How it showed.** Two fibers of one thread each ran a transfer, and yielded between its debit and its credit. The first committed only its debit.

**Cause.** A thread had one slot for the section that `->` uses, and each body put back what it had found there. That is right only if bodies end in reverse order.

**Fix.** The library lists each thread's bodies and `Using`s (`crates/ffi/src/scopes.rs`). A second one walks its stack, to learn whether the first is among its callers. If not, the slot is cleared, and each access finds its own by the end of its stack.
The list is on the heap, since a fiber may be dropped with its stack, or end on another thread.

Two later finds are [shared-stack-fibers-mix](bug-shared-stack-fibers-mix.md) and [moved-fiber-uses-old-thread](bug-moved-fiber-uses-old-thread.md).

**Cost.** Two small allocations for each try, and a walk of the stack for each inner one. While several fibers of a thread have sections, each access through a `Ptr` walks its stack, and a fiber that has none gets `Invalid`. None of this was timed.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`.

## using-across-await

Coroutines share their thread's stack. Two that each keep a `Using` across a `co_await` make the same calls, on the same stack, as one function with two nested `Using`s, where the newer must win. So the older one's accesses go through the newer one's section.
A body or a `Using` that moves to another thread likewise finds that thread's section, or none. No fix was built for either.

**Test.** The same, in its case `so_do_coroutines`, expected to fail.
