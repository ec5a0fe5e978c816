# thread-start-aborts: a node that is refused memory as it starts a thread aborts

**Open.** Nothing is lost, but the node does not say how much memory it needs.

**How it showed.** `a_running_node_that_is_refused_memory_says_how_much_it_needs` failed once on a crowded machine, with an abort in the thread `marker`.

**Cause.** A running node starts a short thread to write a marker, twice soon after its own start. It bears a spawn that fails. But a new Rust thread first maps a stack for signals, past the allocator that
catches refusals, and aborts if that fails. The spawn itself succeeds if it came just before the limit, or if the C library still has the stack of a thread that has ended.

A four-line program showed the latter. Under a data limit of 4 KiB its first spawn returned an error. If it had run a thread before the limit, it aborted with "failed to allocate an alternative stack".

**Options.** None was built. One writer that starts with the node would leave the gap only at the start, but a hung home folder must not hold up the other markers. The panic hook could treat that message as a refusal,
which depends on the standard library's wording.

**Test.** None stages it in a node.
