---
status: fixed
---
# `HOLDFAST_FIELDS` misread its list

Covers reference-fields and fields-macro-crashes. Found by models testing the C++ clients.

**References.** A class with a reference, or the pair from `std::minmax`, was saved with an address of the stack, and its root died of SIGSEGV. Passed to a function, a reference looks like its target, so the layout read through a null one.

A reference is now a pointer. `decltype` of each name would limit the list's length, and break on `Base<A, B>::id`. Instead the list is named in a `volatile` member function, where only references are not volatile, and an overloaded comma sorts it.

**Macros.** A macro for several fields gave fewer names than fields, and `set_root` read past them. The list is now also quoted after expansion, and commas in angle brackets separate nothing.
Such commas had shifted the names in 0.2.0, so those names are dropped when its layouts are read.

**Tests.** `a_raw_pointer_is_not_saved_through_a_ptr_or_a_collection`, and the pairs `reference`, `list-macro` and `comma` of `marks.cpp`.
