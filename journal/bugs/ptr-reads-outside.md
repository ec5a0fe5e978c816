---
status: fixed
---
# ptr-reads-outside: an access outside an object that no type announces

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `an_access_outside_an_object_is_right` in `plain_ptr.cpp`. What follows tells of 0.3.0.

**Fixed for writes, and for a writing section's reads of other pages. Open for the other reads.**

**Found by.** The model that fixed [flexible-array-lost](flexible-array-lost.md).

**How it showed.** A method reaches past its object by `this + 1`, by a `reinterpret_cast`, or by a cast to a class that the program never shows to Holdfast or that derives privately. No `->` or `borrow` of the try has covered those bytes.
A write there was lost, with no error, if it was on an earlier page or over 4 MiB away. A read gave nonsense.
So it was for a last array of one in a class that hides its fields, beyond 64 KiB for an array of one in the middle of a block, and beyond a page for one in no block.

**Cause.** `->` hands out an ordinary pointer into a mirror that was writable from end to end. The commit looked only at the 4 MiB after each copy, since `mincore` takes time for every page.

**Fix.** A mirror is closed but for the pages that hold copies (`reservation.hpp`). Any other access faults. A handler in `libholdfast.so` notes that and opens the page, and the try ends as `Invalid`.

**Cost.** A system call for each page that a writing `->` touches, in place of one for each stretch of pages. The first such `->` installs a handler for `SIGSEGV`, which passes other faults on. If the program replaces it, a stray access ends the process.

**Why the rest is open.** A read on a page that holds a copy causes no fault, and leaves no trace. To give it the right bytes, `->` would have to read the object's whole block: a header with a payload looks just like the first element of an array.
Then all elements would conflict, against the promise that sections conflict only on lines that they touch. A read-only section has no mirror, [for its cost](read-only-whole-apart.md#read-only-whole-apart), and nor has a process that is [out of addresses](ptr-whole-refused.md).
A prototype read the block for every struct, as for one that ends in an array of one. That gave the right value, and a section on the first element of an ordinary array then lost to a write 1 MiB away.
No middle way exists: since the read leaves no trace, the commit must check those bytes for every program or for none. To copy them unchecked would turn nonsense into values that look right and may be out of date.
The same goes for [a flexible array that the compiler does not show](flexible-array-of-ptrs-misread.md).
Plain pointers see each access, and have no such limit.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`, in its case `so_is_any_access_to_another_page`, and `faults_outside_a_mirror_end_as_they_would_have`. The rest: `a_read_outside_an_object_is_right_or_refused`, expected to fail.
