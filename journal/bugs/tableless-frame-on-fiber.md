---
status: fixed
---
# tableless-frame-on-fiber: a fiber's start looks like any frame that has no unwind table

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `frames_with_no_unwind_table_mix_up_no_sections` in `fibers.cpp`. What follows tells of 0.3.0.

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
