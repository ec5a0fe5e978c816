---
status: fixed
---
# local-pointer: a pointer that dies with its process was acknowledged

**How it showed.** A block saved a struct with a plain `new`, or a long `std::string`. The next process crashed on it.

**Found by.** The review of `b30b8ef7`, as the case `local-pointer`. The project's earlier records had a form of it (A20).

**Cause.** Nothing looked at what a block stored.

**Fix.** The pass tells the runtime which of the words that it stores are pointers, also in a struct that is copied whole. The runtime notes those that lead into the process. It also notes words of no known type that lead into a block which the try has allocated. When the body ends, it throws `Invalid` if one is still in the space, and everything is undone. So a list may hang from a local variable meanwhile. An untyped word into a block that the try has also freed passes, since padding often holds one. `plain::set_root` refuses any address outside the space. What cannot be told is in [local-pointers-in-space](local-pointers-in-space.md).

**Test.** `a_pointer_to_the_processs_own_memory_is_not_saved`, at four sets of options. Csmith's programs store such pointers on purpose, so their driver now inverts their bits between its sections.

**Cost.** A new refusal, which also meets a struct that is copied into the space with a pointer that was never initialised. Each write to the space is scanned, and each pointer that leads outside it costs a system call.

**A bug of this fix.** A section was refused if it linked an older node to a local list's head and then deleted the node, since only the lengths of the try's own blocks were known. Every free now tells its block's length.
The last part of the case `what_leaves_no_such_pointer_is_saved` shows it.
