---
status: fixed
---
# pointers-past-256-unchecked: a local pointer far into nested arrays was saved

**How it showed.** With `struct Route { Stop stops[300]; }`, `std::copy` of routes into the space saved a literal's address in `stops[256]`, and the next process crashed on it. So did the assignment of a struct with `const char *names[7][300]`.

**Found by.** A model that tested the fix for [loop-becomes-memcpy](loop-becomes-memcpy.md), on real processes.

**Cause.** The pass lists a type's pointers as rows. For an array it made one row for each pointer of an element, and silently stopped at 256.

**Fix.** There is no limit. Rows run along the longer of two arrays, and are joined if they fill the element. For `std::copy` the list describes one element, and the runtime repeats it.

**Test.** `a_pointer_to_the_processs_own_memory_is_not_saved`, in its case `one_far_into_arrays_within_arrays`.

**Cost.** The runtime has one more entry point, so code from the new plugin needs the new runtime. A type with several levels of long arrays gets a longer table, of 24 bytes a row.
