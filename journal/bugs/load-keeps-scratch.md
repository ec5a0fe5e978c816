---
status: fixed
---
# load-keeps-scratch: a section released nothing before its end (fixed)

**Found by.** A model testing the C++ clients of 0.2.0.

**How it showed.** A load with 2 MiB of local data alive at a time took 613 MiB.

**Cause.** Every free waited for the end of the try, also that of a block which no undoing needs.

**Fix.** After each 4 MiB of allocations, the log releases the blocks that the try has both allocated and freed, and forgets their bytes. Doing so at each free would need an index of all blocks, even in short sections.

**Cost.** A pass over the log for each 4 MiB, and less often as the log grows.

**Test.** `plain::library::what_the_libraries_do_by_the_way_stops_no_section`.
