---
status: fixed
---
# shared-cursor: Rust and C++ could not share a root that has a map's cursor

Found by a model testing the clients. C++ was refused the root that Rust had set.

**Cause.** C++'s `Cursor` has C's `hf_cursor` as its only field, while Rust's has that struct's two fields itself.

**Fix.** The comparison looks through the wrapping where only one side has it. A first fix dropped it when reading a layout. A model reading that change found that `set_root` then stored it so, which shut 0.2.0 out (cursor-shuts-old-out, py-declared-cursor-refused).

**Test.** `the_cursor_of_cpp_is_that_of_rust`.
