---
status: limit
kind: unseen-code
summary: A pointer or an address that is kept after its block was freed reads and writes whatever lies there next, as in local memory. That includes a pointer to an element of a destroyed `Array`. It has the same 64 bits as a right pointer to the next block, so no check can tell them apart.
workaround: Unlink a block in the section that frees it, and read a pointer in the section that follows it.
tests: [`a_pointer_to_an_element_of_a_destroyed_array_is_refused`](../../crates/holdfast/tests/collections.rs)
---
# freed-pointer: a pointer outlives its block

This is what [serials](../decisions/serials.md) leave of [freed-memory-is-read](freed-memory-is-read.md).

**Why no fix is planned.** A pointer into the space is a machine address, which plain C++ follows and programs compute with. It has no room for a serial, and stored ones have none.
Never using an address twice would exhaust any space. Asking the heap at each access would see only memory that is still free, and the checking mode does that for writes.

**Why it takes a fault of the program.** Sections are serializable. One that reads a pointer and follows it conflicts with one that unlinks and frees the block.
So a pointer goes stale only if the program keeps it between sections, or frees a block that it has left linked.
