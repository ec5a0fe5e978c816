---
status: open
kind: crashes
summary: A plain section that leaks local memory can throw `Invalid` when it saves a struct with a partly filled array. So can one that has put a local pointer into an optional in the space, and has `reset` that.
workaround: Free that memory, or initialise the whole struct.
tests: [`a_local_pointer_that_is_copied_as_bytes_is_not_saved`](../../crates/ffi/tests/suite/plain/mod.rs)
---
# leak-refuses-note: a section that leaks local memory can be refused for stale bytes (open)

**Found by.** A model reading the fix of [typed-copy-hides-pointer](typed-copy-hides-pointer.md), which brought it back. Release 0.2.0 has it too.

**How it shows.** A plain section allocates local blocks that it never frees, and saves a struct with a partly filled array. It throws `Invalid`, and nothing is saved.

**Cause.** The array's unused bytes hold a stale address of such a block, to which nothing else leads. A forgotten `plain::shared` leaves the same bytes.

**Why it is open.** Undoing that fix would save wild pointers again, which is worse.
Zeroing the body's variables and new blocks was [built](typed-copy-hides-pointer.md). Of 20 sections that leak, it took the refusals from 20 to 0 for a struct on the stack, and from 12 to 0 for one in a new block.
All 20 stayed for one in older memory, and all that a section reserves became resident. It was not kept. A program can get the first gain by `-ftrivial-auto-var-init=zero`.

**Test.** `plain::a_local_pointer_that_is_copied_as_bytes_is_not_saved`, in its case `a_leaked_blocks_stale_address`, expected to fail.
