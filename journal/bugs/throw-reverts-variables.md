---
status: fixed
---
# throw-reverts-variables: an exception reverted outer variables in silence

**Found by.** A model that used 0.4.0 from its documents alone. Those stated the rule, and 0.3.0 gave the right answers.

**How it showed.** "Draw a move, apply it, throw if it does not fit" drew the same move for ever, since the generator reverted. An exception's pointer into an outer vector led to freed memory, and its reference to an outer variable to the old value.

**Cause.** An exception after a change to the space [undoes the whole section](../decisions/undoing-whole.md), local memory too. Nothing asked whether the program could tell.

**Fix.** If the undoing would give older local memory another value, the section throws `Invalid`, with the exception's type and message. A body that wants the reverting calls `plain::undo_on_throw()`. The library's own errors need no call.
With or without that call, an exception is refused if it has a pointer into what is undone. While one is being made or handled, the runtime notes each typed pointer that is stored in local memory, and judges those that lie in the exception's own blocks.
[The decision](../decisions/reverting-on-request.md) has the options.

**Cost.** A program of 0.4.0 that counted on the reverting needs that one line. So does one that only reuses an outer scratch buffer. Each block that a section allocates in the space takes 16 more bytes until it ends.

**What stays.** A pointer that was put into a container before the `throw` began [is not seen](thrown-list-dangles.md). One to an unchanged field of an outer object stays valid, though the object's other fields revert on request.

**Tests.** `outer_variables_revert_only_on_request` and `one_that_points_to_what_is_undone_becomes_invalid`, in [throws.cpp](../../crates/ffi/tests/programs/cpp/containers/throws.cpp). The earlier tests of the reverting now ask for it.

**What the fix broke.** A model that tested it found these. No release had them.

- A `plain::call` built its result in the caller's frame, so an optimised body's named result counted as an outer variable, and its exception became `Invalid`. The result is now built in the section's frame, and copied.
- So did a `mutable` body's own captures. Each try now runs a copy, if that is trivial. [Two forms stay](harmless-revert-refused.md). The test of both is `a_bodys_result_and_captures_are_no_outer_variables`.
- With an allocator that has no headers, as jemalloc and tcmalloc, a full vector's end is the start of the next block, and an exception that owned one was refused. A pointer now passes if one of the two words before it leads into the exception's own block that it ends. To pass every such end would have let a true pointer to the next block dangle. The test is [touching_blocks.cpp](../../crates/ffi/tests/programs/cpp/containers/touching_blocks.cpp).
