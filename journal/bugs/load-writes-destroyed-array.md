---
status: fixed
---
# load-writes-destroyed-array: a load's write to a destroyed array landed in its own record (fixed)

**Found by.** A model testing the fix of [many-arrays-crawl](many-arrays-crawl.md), which made it.

**How it showed.** A load used eight arrays, wrote to a destroyed one, allocated, and committed. The write replaced a link in the list of loads, and other programs could then not list the heap.

**Cause.** The question whether the array was live waited for the commit. A try's own allocations answer such questions, but a load's record is allocated by a section beside it. Where that took the array's place, the block seemed live.

**Fix.** A load asks its waiting questions before each reservation. That also covers what other programs have allocated there, which the try sees once it catches up with its reservation.

**Cost.** One more round trip for a reservation that follows the use of over eight arrays.

**Test.** `so_is_one_among_many_that_are_live`, in its last step.
