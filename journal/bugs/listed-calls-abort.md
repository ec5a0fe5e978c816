---
status: fixed
---
# listed-calls-abort, stream-stops-section, what-with-static-library: listed calls had no stand-in (fixed)

**Found by.** Models testing the C++ clients of 0.2.0, and reading other projects' bug reports.

**How it showed.** `<<` of a `bitset`, a `complex` or an engine, `setbase`, `ends`, a derived or a moved string stream, deleting an exception and `memccpy` stopped a section, some only at `-O0`. With `-static-libstdc++`, so did `what()`.

**Cause.** Each level of optimisation leaves other calls to the library, and few levels had been tried. A virtual call found its stand-in by the loader's name for the function, and a static library has none.

**Fix.** Stand-ins for the symbols that nine builds of the test left undefined. `runtime/static_names.cpp` names by address those that are called through pointers.

**Cost.** A larger runtime.

**Test.** `plain::library::what_the_reference_lists_works_at_every_level_and_with_a_static_library`.
