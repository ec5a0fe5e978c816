---
status: fixed
---
# thread-start-aborts: a node that is refused memory as it starts a thread aborts

**How it showed.** `a_running_node_that_is_refused_memory_says_how_much_it_needs` failed once on a crowded machine, with an abort in the thread `marker`.

**Cause.** A running node starts a short thread to write a marker, twice soon after its own start. It bears a spawn that fails. But a new Rust thread first maps a stack for signals, past the allocator that
catches refusals, and aborts if that fails. The spawn itself succeeds if it came just before the limit, or if the C library still has the stack of a thread that has ended.

A four-line program showed the latter. Under a data limit of 4 KiB its first spawn returned an error. If it had run a thread before the limit, it aborted with "failed to allocate an alternative stack".

**Options.** Neither of these was built. One writer that starts with the node would leave the gap only at the start, but a hung home folder must not hold up the other markers. The panic hook could treat that message as a refusal,
which depends on the standard library's wording.

**Fix.** A node's panic hook reports the panic, and then treats it as a refusal if the thread's last error is `ENOMEM`. That covers every thread, and does not depend on any wording.

**Test.** `a_node_that_is_refused_memory_as_it_starts_a_thread_says_how_much_it_needs`, in the command's `memory.rs`.
