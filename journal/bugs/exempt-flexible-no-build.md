---
status: fixed
---
# exempt-flexible-no-build: with GCC, `->` to an unlisted struct with a flexible array did not compile (fixed)

**Found by.** A model testing the fix of [flexible-array-lost](flexible-array-lost.md), which made it.

**How it showed.** A struct ended in `int stops[]`, had no `HOLDFAST_FIELDS`, and was exempted by `allow_pointers`. GCC stopped in `use_HOLDFAST_FIELDS_if_this_fails`. Release 0.2.0 built it, and dropped the writes to that array.

**Cause.** Fields are counted by the initialisers that a struct takes. GCC takes none for a flexible array, and a structured binding with too few names is a hard error.

**Tried.** Nine other questions to the compiler, by `new`, compound literals, conversions and type traits. GCC 12 answered each alike with and without the array.

**Fix.** GCC refuses that initialiser only once it has chosen an overload. So the struct competes with a class that takes any list: if one more pair of braces makes the call ambiguous, there is one more field.
Such a struct now needs neither a list nor an exemption.

**Cost.** None when the program runs.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`, in its case `a_last_array_goes_on_to_the_end_of_its_block`.
