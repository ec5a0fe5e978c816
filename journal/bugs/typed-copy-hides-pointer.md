---
status: limit
kind: unseen-code
summary: A plain section saves the address of a local block if that lies in a struct's array of numbers or bytes, and the process keeps a pointer to the block too. The program has dropped the pointer's type, and a right one leaves the same bytes in a partly filled array.
workaround: Keep only pointers into the space there.
tests: [`a_local_pointer_that_is_copied_as_bytes_is_not_saved`](../../crates/ffi/tests/suite/plain/mod.rs)
---
# typed-copy-hides-pointer: a local block's address is saved in a struct's array

**Fixed where the space has the only pointer to the block. A limit where the process keeps one too.**

**Found by** a model testing the fixes to C++. Release 0.2.0 refused both.

**Cause.** A struct's copy used to be searched word by word for addresses of blocks that the section had allocated. That took stale bytes for pointers, so it was [searched by its type](typed-pointer-slips.md) instead, which leaves out arrays of numbers and bytes.

**Fix.** All of the copy is searched again. An address in an array or in padding counts only if nothing in the process leads to its block: a stale address belongs to a block that some local owner keeps, and a forgotten `plain::shared` to one that none does.
Only memory that the try has written can lead to its blocks, so `UndoLog::orphans` traces from there, as a garbage collector would.

**Cost.** A look at each word that is copied in, as in 0.2.0. A section that saves such an address also reads through the local blocks that it keeps. One that leaks a block, and saves its stale address, is refused.

**Why the rest is a limit.** For a block that is kept, the right and the wrong program store the same bytes into the same type.
So we tried to do away with stale addresses, and to refuse every address of a live block. These are the refusals of 20 right sections, which save a struct with a partly filled array, with GCC 12 at `-O2`:

| the struct lies | as it is | every address refused | and variables zeroed | and new blocks zeroed |
|---|---|---|---|---|
| on the body's stack | 0 | 20 | 0 | 0 |
| in a new block | 0 | 14 | 12 | 0 |
| in older memory | 0 | 20 | 20 | 20 |

The variables were zeroed by `-ftrivial-auto-var-init=zero`. Older memory cannot be, and the allocator gives a section the very addresses that lie stale there.
Zeroing new blocks also made a `reserve` of 1 GiB resident. None of this was kept.

A model that wrote none of this checked that reason. The program gets back the number that it stored, and fails only if another process casts it to a pointer, as in [local-pointers-in-space](local-pointers-in-space.md).
Release 0.2.0's refusal was no guarantee: it saw only blocks that the same section had allocated, and it stopped the right sections in the table. Pointers that keep their type are still refused here, also in a struct's `std::array`, `std::optional` or `std::variant`.

**Test.** `plain::a_pointer_to_the_processs_own_memory_is_not_saved`, in its case `a_new_blocks_address_in_a_structs_array`. The rest: `a_local_pointer_that_is_copied_as_bytes_is_not_saved`, expected to fail.
