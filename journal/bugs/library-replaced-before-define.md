---
status: fixed
---
# library-replaced-before-define: a library with no build id passed for its successor

**How it showed.** By reading, and then in a test: two builds of a library that differ only in relocated data, whose files are both replaced by a third before `hf_define`, ran each other's calls.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A16.

**Cause.** Such a library was known by its constant segments and by its file, which was read at the definition.

**Fix.** A process with a library that has no build id gives its procedures random ids. An executable with none is still known by its file, which the kernel keeps.

**Test.** `nor_do_two_libraries_with_no_build_id_whose_files_were_replaced_by_one`.

**Cost.** Such a process has an executor of its own. GCC and Clang on Debian link with an id unless told otherwise.
