---
status: fixed
---
# ptr-copies: each `->` had a copy of its own

**How it showed.** `a->pay(a, 10)` saved 90 where 100 was right, and `accumulate(p->v.begin(), p->v.end(), 0)` never ended.

**Found by.** The review of `b30b8ef7`, as the case `ptr-copies`. The project's earlier records had a form of it (A19).

**Cause.** `->` made a copy of the object in a temporary, and wrote it back at the end of the expression. Two of them did not see each other, nor did `*p` or `Section::load` see either.

**Fix.** A section keeps one copy of each object until its try ends (`detail::Copies`). A `Ptr` to a part of a copied object uses that copy. Every read, write, add and free of the C++ interface first writes back what has changed in its range, and a write then refreshes the copy. A copy cannot grow, since the program may hold references into it. So a `Ptr` to a larger or overlapping object gets a new one, and the old one stays readable and up to date. It throws `Invalid` if the old one is in use in the same expression, or is written to afterwards. (That left [a stale read](ptr-part-reads-stale.md), whose fix replaced this refusal.)

**Test.** `typed_pointers_with_gcc_and_clang`, in its cases `two_pointers_to_one_object_see_each_others_changes` and `a_part_and_then_its_whole_are_one_object`.

**Cost.** The first `->` on an object allocates twice its size until the try ends, and each looks up a map. In one measurement on a busy machine, a first `->` that reads took 205 ns of processor time in place of 52, and a later one that writes 193 in place of 225. `part->a = 1, whole->b = 2` in one expression is refused, where it used to work.

**A bug of this fix.** A change through a kept reference is written late. If the section had meanwhile freed the block, and the object was not its first, the change landed in the next block at that address: new memory read 77.
A free now drops the changes in its whole block, whose length the new `hf_free_and_measure` gives at no further read. The case is `a_change_to_a_freed_block_does_not_reach_the_next`.
