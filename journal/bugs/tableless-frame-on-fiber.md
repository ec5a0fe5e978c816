---
status: open
kind: wrong
summary: On a C++ fiber, `->` can be refused or go through the wrong section, if code with no unwind tables lies between two of its scopes. That is new in 0.3.0. The wrong one is also taken if fibers other than Boost's or `makecontext`'s have their stacks within their thread's, and any keeps a `Using` on the heap.
workaround: Build with unwind tables, keep each `Using` in a frame, or use the `Section`'s own functions.
tests: [`each_fiber_follows_pointers_through_its_own_section`](../../crates/ffi/tests/suite/cpp.rs)
---
# tableless-frame-on-fiber: a fiber's start looks like any frame that has no unwind table

**Open.** A write can go through the wrong section, so that a commit lacks it.

**Found by.** A model reading the fix of [tableless-frame-splits-scopes](tableless-frame-splits-scopes.md).

**How it showed.** That bug's program, run on one `makecontext` fiber with a static stack, has its read refused and its write lost. Release 0.2.0 is right there, since it always takes the newest scope.

**Cause.** A walk that stops may have met such a frame, or the start of a fiber. Within the thread's stack the library assumes the first, unless it knows the start. Elsewhere it assumes the second.

| wrong guess | what it takes |
|---|---|
| One fiber passes for two. | Code with no unwind tables between two of its scopes, and a stack outside the thread's. |
| Two fibers pass for one, as in 0.2.0. | Stacks within the thread's, walks that end at no known start, and a `Using` on the heap. |

**Tried.** Each guess was built for stacks within the thread's, and each lost a write: the second [on a plain thread](tableless-frame-splits-scopes.md), and the first [between Boost's fibers](unseen-frames-join-fibers.md), until their start was recognised.
Nothing was built for other stacks. The library does not know where those end, and to take them all for one would [mix up the fibers](using-across-await.md) of each library whose start it does not know.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its cases `nor_does_it_hide_one_on_a_fiber` and `so_may_others_whose_start_is_unknown`, expected to fail.
