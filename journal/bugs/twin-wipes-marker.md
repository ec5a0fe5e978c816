---
status: fixed
---
# twin-wipes-marker: a twin's old view wiped out what a marker knew of its successor

**How it showed.** As [twin-beside-lost-directory](twin-beside-lost-directory.md), but the node with the lost directory is there as soon as the twin wakes. A read gave the value from before the successor's write.

**Found by.** A second reader of the fix for twin-beside-lost-directory, in the simulator.

**Cause.** For half a second the twin still takes itself for the root's leader, and hands out its view. The other node had none, took that one, and set its marker's last start by it. The tests had let the twin step down first.

**Fix.** Only a view that has registered the node's present process may lower that number. A twin cannot commit a registration.

**Test.** `absentees::a_twin_that_still_takes_itself_for_the_leader_is_exposed_by_a_marker`.

**Cost.** After every directory was put back on purpose, a member's marker goes back a moment later than it did. If a second recovery election falls in that moment, the root is `LOST` until all its members have restarted.
