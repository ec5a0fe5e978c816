# shared-cursor: Rust and C++ could not share a root that has a map's cursor

Found by a model testing the clients. C++ was refused the root that Rust had set.

**Cause.** C++'s `Cursor` has C's `hf_cursor` as its only field, while Rust's has that struct's two fields itself.

**Fix.** The wrapping is dropped when a layout is read, which covers stored layouts too. Python and `show` no longer see a field `place`.

**Test.** `the_cursor_of_cpp_is_that_of_rust`.
