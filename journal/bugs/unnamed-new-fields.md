---
status: fixed
---
# unnamed-new-fields: two builds of C++17 gave the same spare bytes two meanings

**How it showed.** One build put `double fuel` in a struct's spare bytes, and another `double toll`. Both opened the root, and added to one number. No release had it.

**Found by.** [A check](../runs/checks-0.4-library.md) of the guide's promise that the later build is refused.

**Cause.** Names are compared only where both layouts have them. C++17 shows none, and C++20 none for a bit-field.

**Fix.** A struct that has a `Spare` must show its fields' names, and so must a field that takes the last spare bytes. The first build is held to that already, so its successors inherit the list.

**Test.** `a_build_that_shows_no_name_for_its_new_field_is_refused`, in `crates/holdfast/tests/new_fields.rs`.
