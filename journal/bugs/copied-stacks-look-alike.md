---
status: fixed
---
# greenlets-reuse-marks: a greenlet believed a mark that another had left (fixed), and copied-stacks-look-alike (fixed)

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `fibers_may_share_a_stack` in `fibers.cpp`. What follows tells of 0.3.0.

**Found by.** A model reading the fix of [shared-stack-fibers-mix](shared-stack-fibers-mix.md). Its script was lost, and another model wrote a new one. Release 0.2.0 mixes greenlets up too.

**How it showed.** Many greenlets each ran C++ sections that yielded, and about 11 of 136,000 accesses went through another's section.
The new script called the scopes' functions with no cluster: 2 to 30 greenlets, with and without gevent, frames of many sizes, and inner sections. After [greenlets-still-mix](greenlets-still-mix.md), 66 of 9.7 million accesses were wrong and 19 were refused.

**Cause.** A mark stays in the stack's memory when its greenlet yields, and the next greenlet's frames may cover it without writing there. It was believed in three ways.

| fault | fix |
|---|---|
| A mark's number was given again, so an old copy stood for a later scope. | No number is given twice. |
| A thread's first scope is not walked for. A second greenlet with a frame of the same end took it for its own, and recorded its own return address. | The first scope notes its return address at once. |
| A function followed a pointer before it made its own `Using`, and found the mark of another greenlet that was further on in it. | A scope is not the caller's if the frames above it hold an older mark which it did not see when it began. |

Those left the case below. So a walk also notes the preserved registers of a greenlet's first frame, which stay the same while it lives and usually hold its address. A scope with other registers is another greenlet's. That also tells apart greenlets that keep a `Using` on the heap.
With all four, none of 23 million accesses was wrong or refused. The tests pass with greenlet 2.0.2, 3.0.3 and 3.5.6.

**Cost.** Each access in a greenlet's inner section now walks its stack, which takes microseconds instead of about 15 ns.

**Tests.** In Python's `test_greenlets.py`, those that use `scripts.cpp`. The first three also run on fibers that have no such registers.

## copied-stacks-look-alike

Two fibers that copy their stacks run the same two nested functions. One makes a `Using` only in the outer, and the other only in the inner. Each then has the other's mark in the place that it skipped, so both stacks hold the same bytes in all that the library knows of.
One needs the outer section and the other the inner. The library hears nothing of a switch, and no code of its own runs where a `Using` is skipped.

**Tried.** The three rules above, with which the test still fails. Registers help only where the library can recognise a fiber's first frame, which it does by greenlet's file name, and only on x86-64.
By reasoning, two kinds of greenlet remain: those of a module that was built without optimisation, and the main one, which has no first frame, if its frames fall on exactly the addresses of another's.

**Test.** `test_so_it_has_on_other_fibers_that_share_a_stack`, expected to fail.
