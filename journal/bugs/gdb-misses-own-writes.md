---
status: fixed
---
# gdb-misses-own-writes: gdb showed a `Ptr`'s object without the open try's writes (fixed)

**Found by.** The full test run. The fix of [shared-stack-fibers-mix](shared-stack-fibers-mix.md) made it, and no release has it.

**How it showed.** `print shipment->id` gave the committed value inside a section that had changed it.

**Cause.** The script found the open section through a variable of the header, which that fix removed. It takes a missing variable for no section.

**Fix.** Each `Using` sets that variable again, to the address of the library's slot. Only gdb reads it.

**Cost.** One more call for each try. While the slot is empty, because several fibers are in sections, gdb shows only what is committed.

**Test.** `inside::gdb_follows_a_ptr`.
