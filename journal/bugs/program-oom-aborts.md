---
status: open
kind: crashes
summary: A program aborts if a small allocation fails inside the library: in Rust and Python at once, and in C and C++ once a reserve of 4 MiB is used up. Large reads, writes and commits fail as `HF_INVALID` instead.
workaround: Leave it some mebibytes to spare.
tests: [`nor_do_many_open_sections_there`](../../crates/ffi/tests/suite/c.rs)
---
# program-oom-aborts: a program that runs out of memory in the library is aborted

**Fixed for the large copies, and in C and C++ for up to 4 MiB of small ones.**

**How it showed.** A process with a limit on its memory committed a large try, or read a large range. It ended with "memory allocation failed". Nothing wrong was saved: to the cluster it had died.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H13.

**Cause.** Rust's collections abort when they cannot grow. What a try reads, and the copies on the way to the network, are allocated on the library's I/O threads, which cannot fail one try.

**Fix, as far as it goes.** The try asks the system first, whenever a step may take a mebibyte or more: before a fetch, as its writes grow, and before it packs and sends a commit. A read that finds no room lets go of what the try has fetched, and goes on. Otherwise the try fails as `HF_INVALID`, with nothing sent. `Array::to_vec` asks for its copy.

`libholdfast` also has a reserve of 4 MiB, from which it takes what `malloc` refuses. So a C or C++ program that has reached its limit can still run small sections.

**Why the rest is open.** Many open sections can use the reserve up, and the Rust crate and the Python package have none. Every message, table and future allocates a little, and stable Rust offers no way to fail most of those. Another thread can also take the room between the question and its use.

**Test.** In the C interface's `c.rs`: `a_commit_that_the_process_has_no_room_to_pack_is_refused`, `..._to_send_is_refused`, `adds_that_the_process_has_no_room_for_are_refused`, and `a_read_that_the_process_has_no_room_for_does_not_end_it`. In its `alone.rs`, `a_read_lets_go_of_what_it_has_fetched_when_the_process_is_short_of_room`. In Rust, `a_copy_of_an_array_that_the_process_has_no_room_for_is_refused`. For the reserve, `a_small_write_in_a_process_that_has_no_room_at_all_does_not_end_it`. The open part: `nor_do_many_open_sections_there`, which is expected to fail.

**Cost.** 4 MiB of addresses. Two system calls for each half mebibyte of a large try, or each 4 MiB of one long read. The question is for the worst case, and ignores what the allocator holds free. So near a hard limit, a try may be refused that would just have fitted.
