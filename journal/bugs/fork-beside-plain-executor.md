---
status: fixed
---
# fork-beside-plain-executor: a forked child hung as it attached

**How it showed.** A process executed `plain::call`s that read a table of strings, and forked meanwhile. One child in some hundreds hung for ever in `hf_define`.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** The executor's thread tells constants from variables by `dl_iterate_phdr`, whose lock the C library does not release in a child. `hf_define` needs that lock.
A fork beside another thread's `hf_define` had the same effect, and one could also catch the lock of the table of twins.

**Fix.** A fork waits, in a `pthread_atfork` handler, until no thread holds one of these locks on Holdfast's behalf.

**Test.** `no_fork_leaves_its_child_the_list_of_libraries_locked`, which holds the lock until the fork has begun. No test shows the table of twins.

**Cost.** A fork may wait some microseconds, or as long as `hf_define` takes to read an executable that has no build id.
