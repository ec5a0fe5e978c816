---
status: fixed
---
# ptr-part-reads-stale: a reference to a part missed writes to the whole

**How it showed.** In C++, `const long &weight = load->weight; truck->fill(weight);` saved 1000 where ordinary pointers give 30. `load` points into `*truck`. It took no fault.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** A copy cannot grow, so [the whole got a second one](ptr-copies.md). The part's was brought up to date only at the end of an expression, and nothing can see a read of it before that.

**Fix.** No byte that can change has two copies. A writing try keeps its copies in a mirror: a range of addresses as long as the space, of which only the touched pages take memory.
There every part lies within its whole, whichever comes first. A read-only try keeps two copies. The code that kept two copies alike is gone.

At first only a second try had the mirror, which brought [three bugs](ptr-part-retry.md).

Refusing was the other way. But the library cannot tell whether a reference was kept, so it would have refused `load->weight; truck->load.weight += 1;` too.

**Test.** `typed_pointers_with_gcc_and_clang`, in its cases `a_reference_to_a_part_sees_writes_to_the_whole` and `parts_before_wholes_cost_no_try`.
Two programs that `copies_that_cannot_be_one_are_refused` expected to be refused now give the right answer, and `a_part_and_then_its_whole_are_one_object` checks that in its place.

**Cost.** See [the second fix](ptr-part-retry.md).
