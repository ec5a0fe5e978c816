# hundred-and-flexible: `->` to an exempt struct of a hundred fields and a flexible array did not compile

**Found by.** A model reading the fix of [wide-struct-stops-clang](bug-wide-struct-stops-clang.md). No release had the bug.

**Cause.** The count ends at 100, and cannot see a flexible array after that. So a structured binding had one name too few, and both compilers stopped there.

**Fix.** An exempt struct of 100 fields is no longer taken apart, like one with more.

**Cost.** An array after those fields, or an array of one as the last of them, is [not seen](bug-ptr-reads-outside.md), as in 0.2.0, unless the struct lists its fields.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`, in its case `an_exempt_struct_may_have_any_number_of_fields`.
