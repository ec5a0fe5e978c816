---
status: limit
kind: unseen-code
summary: A debug build saves an overrun into the next live block if the pointer was moved there first, as by `++p` or through a `Ptr`. Nor does it check a call in an executor, or always see another process's latest free. Each takes a write outside a live block, which is undefined behaviour in the program.
workaround: Index a plain pointer, as in `p[i]`.
tests: [`a_debug_build_refuses_a_step_into_the_next_block`](../../crates/ffi/tests/suite/containers.rs)
---
# checking-mode-misses: three wrong writes that a debug build lets through (a limit)

**Found by.** A model reading [the design](../decisions/checking-mode.md) of the checking mode.

| passes | why it stays |
|---|---|
| A pointer is stepped into the next live block, as by `++p`, and written through. | The end of one block is the start of the next, and a `Ptr` is only its eight stored bytes. Stepping there is right, and so is writing there through the neighbour's pointer, so no rule over those events tells the overrun. Gaps between blocks would, but checked and unchecked programs share a heap. |
| A call overruns its block while it runs in an executor. | An executor cannot wait for the heap's metadata. A call that is not busy runs in its caller, and is checked there. Keeping every call there would leave a debug build unable to test its calls. |
| A write meets a block that another process has only just freed. | The check peeks, and a home may hear of the free later than its program. Reading in earnest would make each writer conflict with its neighbours' allocations. |

For the first, a version was built in which the thread remembers the `Ptr` that it stepped last, by that variable's address and value, and checks a write through it against the block where it started. It refused `std::fill_n(mine, 3, 1)`.
It also refused a right loop that fills two neighbours in turn, since the variable that ended at one block's end starts the next with the same bytes. And it missed `*p++ = 1`, which writes through a copy. It was dropped.
The other two were only reasoned.

**Why it is a limit.** A model that wrote none of this checked each part. All three need a write outside a live block, and exactly the bytes that the program wrote are saved. So a diagnostic is missing, and no right program gets a wrong answer.
The third needs a pointer that the section did not read from the space, since otherwise the free makes it conflict. The second alone could be closed, at the price in the table, and the same call is checked whenever its line is not busy.
In 0.3.0 a `Ptr`'s `[]` was checked too, because it returned a proxy that saw the write. It now returns a reference, and a check there would refuse the right `&p[n]`.

**Test.** `containers::a_debug_build_refuses_a_step_into_the_next_block`, expected to fail.
