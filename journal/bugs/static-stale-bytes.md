---
status: fixed
---
# static-stale-bytes: a static's unused bytes ended the program

**Found by.** A model, in a check of the C++ and Python connectors of 0.4.0.

**How it showed.** A section used a local vector, and then first reached a static struct with a partly filled array and empty optionals. The process stopped: the initialiser had "kept memory that its section may undo".

**Cause.** The runtime took any word that an initialiser copied for a pointer, if it led into a block of the try's, even a freed one. Unused bytes on the stack are full of such words.

**Fix.** Only the words that the type says are pointers count, and only blocks that are not freed, as for [stores to the space](typed-pointer-slips.md).

**Cost.** An initialiser that gets the section's block from a `HOLDFAST_PURE` function, and keeps it as a number, is no longer noticed. Every other way to that block is still stopped when it is read.

**Test.** `a_statics_unused_bytes_keep_no_block`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).

**Another form.** A model found that with jemalloc a static vector's end pointer was taken for one into the section's next block, in 0.4.0 too. The end of a block that an initialiser has allocated now passes. The test is in [touching_blocks.cpp](../../crates/ffi/tests/programs/cpp/containers/touching_blocks.cpp).
