---
status: fixed
---
# gdb-misses-writes-with-lto: with Clang's `-flto`, gdb showed the committed value

**Found by.** A model reading the fix of [gdb-misses-own-writes](gdb-misses-own-writes.md). No release had the bug.

**How it showed.** In a section that had written 8, `print shipment->id` gave 7.

**Cause.** Only gdb reads the variable that leads to the open section, so the optimiser dropped it.

**Fix.** It is marked as used, as the finder had tried. It costs nothing.

**Test.** `inside::gdb_sees_a_sections_writes_after_link_time_optimisation`.
