---
status: fixed
---
# executor-misses-zone: other processes' calls ran in an executor's new time zone

**How it showed.** The executor's process set `TZ`, and made no further call. The others' calls then converted times by that zone.

**Found by.** A model reading the library's fixes.

**Cause.** `getenv` on the executor's thread had [crashed beside `setenv`](executor-surroundings.md), which frees the environment's list. So the executor went by what its process's last call had seen.

**Fix.** It reads `TZ` before and after each run. The list that the kernel made is never freed, and is read directly. Any later one is copied by `process_vm_readv`, which cannot fault. If that fails, the call is declined.
The C library's `tzname` and `timezone` would not do: two zones can share them, and each conversion may change them.

**Tests.** `an_executor_sees_a_change_of_zone_though_its_process_makes_no_call`, and the case `setenv-crashes-executor`.

**Cost.** Two walks of the environment for each run. Once the process has added a variable, they take two to four system calls. Where a filter forbids that call, such a process executes nothing.
