# exempt-flexible-no-build: with GCC, `->` to an unlisted struct with a flexible array does not compile (open)

**Found by.** A model testing the fix of [flexible-array-lost](bug-flexible-array-lost.md), which made it.

**How it shows.** A struct ends in `int stops[]`, has no `HOLDFAST_FIELDS`, and is exempted by `allow_pointers`. GCC stops in `use_HOLDFAST_FIELDS_if_this_fails`. Release 0.2.0 built it, and dropped the writes to that array.

**Cause.** Fields are counted by the initialisers that a struct takes. GCC takes none for a flexible array, and a structured binding with too few names is a hard error.

**Tried.** Nine other questions to the compiler, by `new`, compound literals, conversions and type traits. GCC 12 answered each alike with and without the array. Not looking into exempted structs would build, and miss the array again.

**The way round.** List the fields. For a struct from a C header, derive one that adds only that: `struct Route : route { HOLDFAST_FIELDS(Route, count, stops); };`.

**Test.** `cpp::an_exempted_struct_may_end_in_a_flexible_array`, expected to fail.
