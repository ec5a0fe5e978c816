---
status: fixed
---
# hundred-and-flexible: `->` to an exempt struct of a hundred fields and a flexible array did not compile

**Found by.** A model reading the fix of [wide-struct-stops-clang](wide-struct-stops-clang.md). No release had the bug.

**Cause.** The count ends at 100, and cannot see a flexible array after that. So a structured binding had one name too few, and both compilers stopped there.

**Fix.** An exempt struct is no longer taken apart if anything follows its 100th field.
The first version did without that test. The same reader found that an array of one as the 100th field then read as zeros (hundredth-array-of-one).

**Cost.** An array after those fields is [not seen](ptr-reads-outside.md), as in 0.2.0, unless the struct lists its fields.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`, in its case `an_exempt_struct_may_have_any_number_of_fields`.
