---
status: fixed
---
# typed-pointer-slips, optional-hides-pointer, unused-bytes-refused: which words are pointers (fixed)

**Found by.** Models testing the C++ clients and the connectors of 0.2.0.

**How it showed.** A local pointer was committed after `qsort` had moved it, after an inner exception had brought it back, as a pointer to a member function under Clang, and inside a `std::optional` or `std::variant`. And structs with no pointer were refused for stale bytes in their padding.

**Cause.** The runtime kept one word for each place, and did not follow untyped copies. The passes skipped unions. And bytes were searched for pointers even where the type was known to have none.

**Fix.** The runtime keeps every word that a place has had, and carries them along in copies within the space and in `qsort`. A pointer in an optional or a variant counts while the flag or the index says so. In a copy of a known type, only unions and single 64-bit numbers are searched. A tester showed that leaving those out too let a `uintptr_t` through. A pointer in an array of bytes or numbers now passes, since it looks just like a stale one.

Two gaps belong to [local-pointers-in-space](local-pointers-in-space.md). A compiler may take a small variant apart into numbers: of 39 ways to store a wrapped or bare pointer, GCC at -O2 hid two, and Clang two. And Clang's code does not name a variant's alternatives, so if one function copies several variants of one size, only the pointers that they have in common are seen.

**removed-pointer-refused.** A later tester found a section refused for a local pointer that it had taken out again, by an optional's `reset` or a vector's `pop_back`: the bytes stay.
The flag is now read when the body ends, and `holdfast::allocator` reports each element that it destroys. Where the optimiser has taken an optional apart, its pointer still counts after a `reset`.

**Cost.** A call for each element that is destroyed in the space, unless it is a number.

**Test.** `plain::a_pointer_to_the_processs_own_memory_is_not_saved`.
