---
status: fixed
---
# container-before-use: a local container ended the program before it had attached

**Found by.** A model, in a check of the C++ and Python connectors of 0.4.0.

**How it showed.** Under Linux's legacy address layout, filling a local `holdfast::vector` of vectors before `plain::use` aborted with "the space was used outside a section".

**Cause.** Until that call all 16 TiB that a space may have counted as the space, and that layout puts large blocks among them.

**Fix.** Until then, an address there is the process's own if anything is mapped at it. Any other still counts as the space, so a section that comes too early is told what to call.

**Cost.** A system call for each such question, only before `plain::use` and only for those addresses.

**Test.** `memory_beyond_the_spaces_end_is_local`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).
