---
status: fixed
---
# strstr-on-the-space: `strstr` and `strrchr` on the space stopped the program

**How it showed.** The guide promised the common functions of `<cstring>`. These two, on a string in the space, stopped the program as code that is not instrumented.

**Found by.** The review of `b30b8ef7`, which saw it but wrote no case.

**Cause.** They had no stand-ins. The compiler knows that they only read, so they were called as they are.

**Fix.** Stand-ins for them, and for `memrchr`, `strspn`, `strcspn` and `strpbrk`.

**Test.** `at_every_level_of_optimization`, in its case `searches`.

**Cost.** In a section they go a byte at a time on local memory too, and `strstr` takes up to the product of the two lengths.
