# local-pointers-in-space: a local pointer can be saved as bytes

**Fixed where the pass knows the type ([local-pointer](bug-local-pointer.md)). Open for the rest.**

**How it shows.** A pointer to the process's own memory is saved, and the next process crashes on it or reads nonsense. That is still so if it is written by `hf_write`, in a struct through `holdfast::Ptr`, or by a block as a number, in a union, or by `memcpy` or `std::copy`.
A block is refused even then if the pointer leads into memory that its try has allocated and kept.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A20.

**Cause.** The space holds bytes, and nothing there says which are pointers.

**Why it is open.** Without the type, the very same bytes may be a number, or the stale contents of padding, of an unused buffer or of an empty `std::optional`. Those often spell an address in the process. Refusing them would stop right programs at random.
That was built and tried: each aligned word that is written to the space was taken for a pointer. It caught the open test, and `std::copy` of pointers, which becomes a `memmove`. It also refused a struct with a short name in a `char[64]`, whose unused bytes came from the stack.
In Rust, `Plain` keeps pointers out.

**Test.** `a_local_pointer_that_is_copied_as_bytes_is_not_saved`, which is expected to fail.
