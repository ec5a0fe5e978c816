---
status: fixed
---
# array-destroy-late-write: a write to a destroyed array landed in the next block

**How it showed.** In C++, `for (long &cell : a.at(s, 1)->cells) cell = 777; a.destroy(s); Array::create(s, 4)` saved the new array with 777 in it. It took no fault.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** A change through a kept reference is written late, so a free must drop it. `Section::free` did, but `Array::destroy` and `hf_free` went past the copies.

**Fix.** The library tells the copies of every free, [as it does of C's reads and writes](ptr-arrow-writeback.md).

**Test.** `the_c_functions_see_a_write_through_a_kept_reference`, in its cases `a_change_to_a_destroyed_array_does_not_reach_the_next` and `nor_does_one_to_a_block_that_c_has_freed`.

**Cost.** The copies of a freed block keep their memory until the try ends, and the next block there gets new ones.
