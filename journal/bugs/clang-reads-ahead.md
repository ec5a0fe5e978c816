---
status: fixed
---
# clang-reads-ahead: a reference into the space was read outside a section (fixed)

**Found by.** A model testing the C++ clients of 0.2.0, by reading. The model that followed its lead reproduced it.

**How it showed.** Outside a section, `is_due ? toll : 7` with a `const long &toll` in the space stopped the program under `clang++ -O2`, although `is_due` was false.

**Cause.** Clang marks references and `this` as safe to read, and its optimiser then loads before it tests.

**Fix.** The pass removes those marks from the files that it builds.

**Cost.** In those files, some loads stay behind their conditions, outside sections too. That was not timed.

**Test.** `plain::library::what_the_libraries_do_by_the_way_stops_no_section`, in its case `a_reference_is_not_read_ahead_outside_a_section`.
