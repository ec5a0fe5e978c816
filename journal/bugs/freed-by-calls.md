---
status: fixed
---
# freed-by-calls: blocks that calls had freed kept their room

**How it showed.** Blocks of 64 KiB filled the nodes' memory, and calls freed them all. New pages were still refused.

**Found by.** The review of `b30b8ef7`, as the case `freed-by-calls`.

**Cause.** An executor's batch has only writes of lines. For a block of up to 16 pages it wrote zeros, where a section zeroes the pages, so the homes kept them.

**Fix.** An executor declines every call that zeroes whole pages, as it did for larger blocks. The call runs in its caller.

**Test.** `calls::leftovers::pages_that_a_call_frees_give_their_room_back`, in the simulator's suite.

**Cost.** A call that allocates or frees a block of 4 KiB or more always runs in its caller, at the speed of a section. The limit was 64 KiB.
