---
status: fixed
---
# stable-sort-dangles, partition-dangles, nothrow-new-dangles: an algorithm's buffer counted as outside the space (fixed)

**Found by.** Models testing the C++ clients and the connectors of 0.2.0.

**How it showed.** `std::stable_sort`, `stable_partition` and `inplace_merge` remade the containers within their elements. 14 of 20 trucks were committed with a pointer to another's stop or to freed memory.

**Cause.** Only a variable in the body's frames could borrow a buffer of the space, and these algorithms hold elements on the heap.

**Fix.** A container may also borrow in a block from `new (std::nothrow)`, which is how libstdc++ gets that buffer.
At first, one that was still there when the body ended was given local memory then. A model testing that fix showed that this moved the elements under the program's pointers, and that a later section wrote to freed memory of the space.
Now the section runs again, and blocks from that call of `new` lend nothing (`runtime/borrowers.hpp`).

**Cost.** A second try for a section that moves a container out of the space into its own `new (std::nothrow)`, and keeps it.

**Test.** `containers::algorithms_and_assignments_do_what_they_do_on_standard_containers`, which runs 24 seeded kinds of change beside `std::` containers.
