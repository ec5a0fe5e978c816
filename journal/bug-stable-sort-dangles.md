# stable-sort-dangles, partition-dangles: an algorithm's buffer counted as outside the space (fixed)

**Found by.** Models testing the C++ clients and the connectors of 0.2.0.

**How it showed.** `std::stable_sort`, `stable_partition` and `inplace_merge` remade the containers within their elements. 14 of 20 trucks were committed with a pointer to another's stop or to freed memory.

**Cause.** Only a variable in the body's frames could borrow a buffer of the space, and these algorithms hold elements on the heap.

**Fix.** A container may also borrow in a block from `new (std::nothrow)`, which is how libstdc++ gets that buffer. One that is still there when the body ends is given local memory then (`runtime/borrowers.hpp`).
Letting all new local memory borrow would have moved the elements of every result at the section's end, under the program's pointers.

**Cost.** An entry in a map for each container in such a buffer.

**Test.** `containers::algorithms_and_assignments_do_what_they_do_on_standard_containers`, which runs 16 seeded kinds of change beside `std::` containers.
