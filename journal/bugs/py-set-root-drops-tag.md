---
status: fixed
---
# py-set-root-drops-tag: setting a root with no tag removed the stored one

Found by a model testing the connectors. After Python's `set_root` on a root of 0.1.0, a C++ program with another `holdfast_tag` read 1250 cents as dollars.

**Cause.** `root_set_typed` kept the old layout, but always stored the caller's tag. Python has none, and nor do most C++ types.

**Fix.** Where the old layout is kept, the tag 0 keeps the old tag. It costs nothing.

**Test.** `a_program_that_has_no_tag_leaves_a_roots_tag_as_it_is`.
