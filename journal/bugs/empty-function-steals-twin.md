---
status: fixed
---
# empty-function-steals-twin: two functions had one address (fixed)

**Found by.** A model testing the C++ clients of 0.2.0.

**How it showed.** A section skipped a virtual check that always throws, and committed.

**Cause.** A function that is only `__builtin_unreachable()` has no code, so it has the next one's address, and the table of twins kept the first.

**Fix.** Both passes put a trap in such a function.

**Cost.** Two bytes for each.

**Test.** `plain::library::a_function_with_no_code_has_an_address_of_its_own`.
