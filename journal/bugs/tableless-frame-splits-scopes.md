---
status: fixed
---
# tableless-frame-splits-scopes: beyond a frame with no unwind table, `->` used the wrong section or none

**Found by.** A model reading the fix of [fiber-writes-to-other-section](using-across-await.md), which made it. No release had the bug.

**How it showed.** A plain thread began a second scope in a callback from C that was built with `-fno-asynchronous-unwind-tables`. Then `->` was refused. Or, if that `Using` lay on the heap, a write went through the older section, and the newer one committed without it.

**Cause.** A walk stops at such a frame, and that place was taken for the stack's end. So one stack passed for several fibers.

**Fix.** A walk that stops short on the thread's own stack notes the rest of that stack. A scope there counts if its mark is in place. One on the heap counts if the two walks may have the same end.
The finder's random programs had 4,405 of 98,876 reads refused before. Now none is refused or wrong.

**Cost.** A walk that does not end at a greenlet's start looks up its last frame, and makes a system call if that is no known start, as on a Boost fiber. That was not timed. Accesses in scopes that such a frame separates each walk the stack.

**What it leaves,** by reasoning. Nothing changes while a scope is known to be a greenlet's, since the unseen frames may then hold another's mark. Nor does it more than 1 GiB down a stack.
On fibers it is [still open](tableless-frame-on-fiber.md), and this fix [joined some of Boost's](unseen-frames-join-fibers.md).

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its case `a_frame_with_no_unwind_table_hides_no_scope`. The next, `nor_does_it_join_two_fibers`, passed before too.
