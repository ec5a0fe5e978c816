# ptr-arrow-writeback: a reference from `->` lost its updates (open beside C's functions)

**How it showed.** `long &total = p->total; total += 1;` and `for (long &load : p->loads)` worked on a copy that had died with its expression. The guide forbade it, and nothing checked.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A19.

**Cause.** As in [ptr-copies](bug-ptr-copies.md).

**Fix.** The same: the copy lasts as long as the try, and all copies are written back before the commit.

**Still open.** C's functions, called on `section.handle()`, go past the copies: they do not see a write through a kept reference, and it does not see theirs until the next `->`.
If each adds one to a field, only one is saved. No fix was tried.

**Test.** `typed_pointers_with_gcc_and_clang`, in its case `a_reference_to_a_field_is_good_until_the_try_ends`. The open part: `the_c_functions_see_a_write_through_a_kept_reference`, which is expected to fail.

**Cost.** A commit compares each copy once more.
