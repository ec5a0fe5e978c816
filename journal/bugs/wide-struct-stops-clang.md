---
status: fixed
---
# wide-struct-stops-clang: `->` to an exempt struct of a hundred fields did not compile with Clang

**Found by.** A model testing the C++ clients. Release 0.2.0 compiles it, and no release had the bug.

**How it showed.** Clang stopped inside `fields.hpp` at a `->` to a struct of 100 or more fields that `allow_pointers` exempts.

**Cause.** The search for a flexible array now counts the fields of exempt types too, and tries one more than it has found. The fallback for over 100 had a condition that did not depend on the type. To Clang that is an error, and not a failed substitution.

**Fix.** The condition depends on the type. It costs nothing.

**What it leaves.** The finder also saw, at compile time only, that an exempt struct with a base or an anonymous union passes for one with a flexible array if its last field has a constructor template that takes anything. With GCC so it does if that field is an array of a class with no default constructor.
`->` then reads its whole block. No fix was tried.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`, in its case `an_exempt_struct_may_have_any_number_of_fields`.
