---
status: fixed
---
# ptr-arrow-writeback: a reference from `->` lost its updates

**How it showed.** `long &total = p->total; total += 1;` and `for (long &load : p->loads)` worked on a copy that had died with its expression. The guide forbade it, and nothing checked.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A19.

**Cause.** As in [ptr-copies](ptr-copies.md).

**Fix.** The same: the copy lasts as long as the try, and all copies are written back before the commit.

**Beside C's functions.** An audit of the known rows showed what that left. C's functions, called on `section.handle()`, went past the copies. They did not see a write through a kept
reference, and it did not see theirs. If each added one to a field, only one was saved. `hf_commit`, `hf_retry` and `hf_free` on the handle missed such a write too.

Writing the copies back in `handle()` would not do, since a program may keep the handle as well. So the library itself now tells `detail::Copies` of each read, write, add, free, commit and retry,
through the new `hf_observe`. The C++ interface has no path of its own any more: `Section::read` is `hf_read`.

**Test.** `typed_pointers_with_gcc_and_clang`, in its case `a_reference_to_a_field_is_good_until_the_try_ends`, and `the_c_functions_see_a_write_through_a_kept_reference`.

**Cost.** A commit compares each copy once more. The C interface has one more function. Each read and write tests a pointer, and after a section's first `->` makes one or two indirect calls.
