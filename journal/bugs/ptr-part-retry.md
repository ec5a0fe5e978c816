---
status: fixed
---
# ptr-part-retry: the try that `->` gave up

Three bugs of the first fix for [a stale read](ptr-part-reads-stale.md). Each took a try that followed a `Ptr` to a part of an object and then one to the whole, and no fault.

**How they showed.**

- *ptr-part-retries-forever.* A loop with a new `Section` for each try never committed, if another section began on the thread between two tries.
- *ptr-part-terminates.* If the `->` to the whole was in a destructor, the process ended in `std::terminate`.
- *ptr-part-overaligned.* An `alignas(128)` type from `alloc<T>()` was refused as misaligned.

**Found by.** A model that tested the C++ interface, on real processes.

**Cause.** The first try kept its copies apart. On meeting the whole it threw `Retry` out of `->`, and left a wish for a mirror in a thread-local variable, which the thread's next section took, whichever that was.
And a mirror keeps an address's alignment, but `alloc<T>()` gave no more than the heap's.

**Fix.** The retry, the wish, and the observer's way to fail a try are gone. A writing try has its mirror from its first `->` on. Sections hand mirrors on, so that most need no system call.
If no mirror is to be had, each page that the try touches gets a mirror of its own. `alloc<T>()` and `Array<T>::create` take a whole page if the heap's block is not aligned for `T`.

**Test.** `typed_pointers_with_gcc_and_clang`, in its cases `a_reference_to_a_part_sees_writes_to_the_whole`, `parts_before_wholes_cost_no_try`, `a_whole_may_follow_its_part_where_nothing_may_throw`,
`a_type_of_any_alignment_may_follow_its_part` and `each_section_has_copies_of_its_own`; and `typed_pointers_with_few_addresses`. The cases that demanded the second try now demand that the first commits.

**Cost.** Every writing section that uses `->` holds as many addresses as the space has bytes, and a page of memory for each page that `->` touches. The first touch of such a page is a page fault.
A process keeps up to 64 idle mirrors, each with about 4 MiB of such pages at most. A small block of a type that is aligned to more than 16 bytes may take 4 KiB.
On a busy machine, a section with one `->` took 265 to 286 µs of processor time, against 262 to 277 before. [Two cases are still refused](ptr-whole-refused.md).

**Since then.** Sections [no longer hand mirrors on](mirror-counts-as-memory.md), so none is idle.
