---
status: fixed
---
# braces-drop-order, braces-drop-hash, move-from-child, merge-empty-list: containers differed from libstdc++'s (fixed)

**Found by.** Models testing the C++ clients and the connectors of 0.2.0.

**How it showed.** `set = {}` replaced the comparison or the hash by a default one. `parts = std::move(parts[0].parts)` read freed memory. `merge` of an empty local list into a shared one aborted.

**Cause.** Maps and sets hid the assignment from a list, so it went through a temporary. A move asked its source for its allocator after destroying it. libstdc++ compares the allocators even of an empty list.

**Fix.** Maps and sets assign from a list themselves, a move asks first, and an empty source is left alone.

**Cost.** As with `std::map`, `= {}` no longer compiles if the values claim to be copyable and are not, as a vector of `unique_ptr` does. Write `clear()`.

**Test.** `containers::algorithms_and_assignments_do_what_they_do_on_standard_containers`, which runs 16 seeded kinds of change beside `std::` containers.
