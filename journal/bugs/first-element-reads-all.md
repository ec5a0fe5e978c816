---
status: fixed
---
# first-element-reads-all: `->` reads a whole array of structs that end in an array of one (fixed)

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `the_first_element_meets_no_other` in `plain_ptr.cpp`. What follows tells of 0.3.0.

**Found by.** A model testing the fix of [flexible-array-lost](flexible-array-lost.md), which made it.

**How it shows.** `->` to the first element took 1.4 s instead of 2 ms in an array of 256 MiB, and conflicts with writes to all others. A later element reads about 128 KiB.
If the program derives a struct with a flexible array from the element's type, every element reads the whole array (base-reads-neighbours).

**Cause.** Such a block may as well be one struct with a long tail. Neither the type nor the heap says which.

**Why it is open.** Any bound on what is read would give wrong values for a longer tail, which is worse. Nor does `alloc<T>(n)` tell, since that is also how a long tail is allocated.
Only the accesses do, and reading each page at its first fault fails twice: a read that loses its try cannot throw from there, and a system call such as `write` gets an error for a closed page instead of a fault.
A prototype gave the first element the 128 KiB that a later one gets. The conflict was gone, but a struct with a tail of 320 KB, which works now, was refused.
`std::array<T, 1>`, `*` and `field` read only the element.

**Test.** `cpp::the_first_of_many_structs_that_end_in_an_array_of_one_is_read_alone`, expected to fail.
