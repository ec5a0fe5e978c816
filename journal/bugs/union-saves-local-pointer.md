---
status: fixed
---
# union-saves-local-pointer: a literal in a union or a variant was committed

**Found by.** A model that used 0.4.0 from its documents alone. It was listed as a [limit](local-pointers-in-space.md).

**How it showed.** A `std::variant<long, const char *>`, and a tagged union, were stored with a literal in them. The next process crashed on it. The variant slipped in one form of 98, and copies of the union in 16 trials of 18.

**Cause.** A section knows a local pointer by its type. A union is copied as bytes, and the optimiser takes a small variant apart into numbers.

**Fix.** A root may not lead to a union or a variant that has a raw pointer, unless `allow_pointers` is set for it or for a struct around it. That stops the build. An anonymous union shows only in its fields' offsets, which no constant expression can ask for, so there the use of the root throws `Invalid`.
Members with a copy constructor of their own, such as a string or a `unique_ptr`, are let be: they store each pointer as one.

**Cost.** A program whose union has pointers into the space needs one line.

**Test.** `a_root_does_not_lead_to_a_raw_pointer_in_a_union_or_a_variant`, in [layouts.rs](../../crates/ffi/tests/suite/layouts.rs).

**What the fix broke.** A model that tested it found that a class described as `Opaque` stopped the build, if it had an anonymous union or lay in a variant. Such a class is now taken at the program's word, so a pointer in it [is not seen](local-pointers-in-space.md). The test is in [odd_types.cpp](../../crates/ffi/tests/programs/cpp/containers/odd_types.cpp).
A standard class that may hide a pointer, as `std::minstd_rand` for GCC 12, is still refused in a variant: the compiler cannot tell it from a `string_view`. The message now says so, and names the type that `allow_pointers` needs.
