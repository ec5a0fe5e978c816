---
status: fixed
---
# unseen-frames-join-fibers: a Boost fiber's `run` committed half a transfer

**Fixed for Boost. [Open](tableless-frame-on-fiber.md) for fibers whose start is unknown.**

**Found by.** A model reading the fix of [tableless-frame-splits-scopes](tableless-frame-splits-scopes.md), which brought it back. Release 0.2.0 mixes up all fibers.

**How it showed.** Two Boost fibers had their stacks in local arrays of `main`. One yielded in a `run`, and the other kept a `Using` on the heap. The first then wrote through the second's section.

**Cause.** A Boost fiber's start has no unwind table. So both walks seemed to stop short on the thread's stack, and each scope on the heap counted for both.

**Fix.** That start is known by the three instructions that it returns to, on x86-64. It was tried with Boost 1.74.

**Cost.** One more system call for a walk that stops short within the thread's stack. Such a fiber is now outside a body that has resumed it, like one whose stack lies elsewhere.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its case `boosts_fibers_may_lie_within_their_thread`.
