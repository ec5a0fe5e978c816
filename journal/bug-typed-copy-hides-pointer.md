# typed-copy-hides-pointer: a local block's address is saved in a struct's array of numbers (open)

**Found by** a model testing the fixes to C++. Release 0.2.0 refused it.

**Cause.** A struct's copy used to be searched word by word for addresses of blocks that the section had allocated. That took stale padding for pointers, so it is now [searched by its type](bug-typed-pointer-slips.md), which leaves out arrays of numbers and bytes.

**Why it is open.** Single 8-byte numbers are searched again. The unused part of an array holds stale bytes, as padding does, so searching it would bring back the false refusals.

**Test.** `a_local_pointer_that_is_copied_as_bytes_is_not_saved`. It is expected to fail.
