# program-oom-aborts: a program that runs out of memory in the library is aborted

**Fixed for the packing of a commit. Open for the rest.**

**How it shows.** A process with a limit on its memory commits a large try, or reads a large range. It ends with "memory allocation failed". Nothing wrong is saved: to the cluster it has died.

**Cause.** Rust's collections abort when they cannot grow. Only the write buffer asked first.

**Fix, as far as it goes.** The buffer into which a commit is packed is asked for too, and the try fails as `HF_INVALID`, with nothing sent.

**Why the rest is open.** What a try reads, and the copies on the way to the network, are allocated on the library's I/O threads, for all sections at once. Each would need a way to fail one try. That was not tried, and small allocations would still abort.

**Test.** `a_commit_that_the_process_has_no_room_to_pack_is_refused`. The open part: `a_read_that_the_process_has_no_room_for_does_not_end_it`, which is expected to fail.

**Cost.** None.
