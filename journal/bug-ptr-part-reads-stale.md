# ptr-part-reads-stale: a reference to a part missed writes to the whole

**How it showed.** In C++, `const long &weight = load->weight; truck->fill(weight);` saved 1000 where ordinary pointers give 30. `load` points into `*truck`. It took no fault.

**Found by.** A tester of the client libraries, on real processes.

**Cause.** A copy cannot grow, so [the whole got a second one](bug-ptr-copies.md). The part's was brought up to date only at the end of an expression, and nothing can see a read of it before that.

**Fix.** No byte that can change has two copies. A writing try that follows a part and then its whole is given up, as if it had lost. The next keeps its copies in a mirror: a range of addresses
as long as the space, of which only the touched pages take memory. There every part lies within its whole, whichever comes first. So one more try is enough, even if it meets other objects.
A read-only try keeps two copies and is not given up. The code that kept two copies alike is gone.

Refusing was the other way. But the library cannot tell whether a reference was kept, so it would have refused `load->weight; truck->load.weight += 1;` too.

**Test.** `typed_pointers_with_gcc_and_clang`, in its cases `a_reference_to_a_part_sees_writes_to_the_whole` and `parts_before_wholes_cost_one_try_in_all`.
Two programs that `copies_that_cannot_be_one_are_refused` expected to be refused now give the right answer, and `a_part_and_then_its_whole_are_one_object` checks that in its place.

**Cost.** Such a section takes one more try, three system calls, and a page fault for each page that `->` touches. A `Section` of the program's own sees that as `Retry`, and a call leaves its executor for its caller.
The section throws `Invalid` if the addresses are refused: under `ulimit -v`, or if such sections at one time need more than the 128 TiB of a process, which is about 60 in the largest space.
So it does if the part or the whole is not aligned for its type.
