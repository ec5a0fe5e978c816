---
status: fixed
---
# mirror-count-per-library: a shared library ran out of mirrors for good

**How it showed.** A section began in the program, and its first `->` was in a library built with `-fvisibility=hidden`. After 256 such sections in a space of 256 GiB, or 8,192 in one of 8 GiB,
every one that followed a part and then a whole across pages was [refused](ptr-whole-refused.md), until the process was started again. It came with [the mirrors](ptr-part-retry.md).

**Found by.** A model that tested the C++ interface, on real processes.

**Cause.** The library and the program each had a count of the mirrors' addresses. The library added to its own, and the program, which ended the section, subtracted from the other.

**Fix.** The count is visible to all libraries. A linker may split it all the same, so a mirror remembers which count it is in. Each such count then has the whole allowance.

**Test.** `a_library_gets_a_mirror_for_each_section`, whose library hides the count with a version script.

**Cost.** None.
