# open-mirror-counts-as-memory: the mirror of an open section counts in full

**Open.**

**How it shows.** A writing section has used `->`, and has not ended. If the program calls `mlockall(MCL_CURRENT)` now, the system fills the section's mirror, which is as long as the space. That can end the process for lack of memory.
With `vm.overcommit_memory=2`, each such mirror counts in full against the machine's limit. Neither was run. An `mlockall` before the section does no harm.

**Found by.** Reading [the fix](bug-mirror-counts-as-memory.md) that left it.

**Cause.** The whole mirror is writable.

**Tried.** Nothing was built. Opening only the pages that are touched would take up to two mappings for each, and a process gets about 65,000. So a wide section would still have to open all.
And each `->` to a new page would be a system call that can fail, also in a destructor, which is how [an earlier fix](bug-ptr-part-retry.md) ended processes.

**Test.** `an_open_section_counts_only_for_what_it_touches`, which is expected to fail.
