---
status: open
kind: keys
summary: A hostile holder of a read-only key can flood the nodes, with reads or with so many programs that no other read-only one can attach.
workaround: Revoke the key.
tests: [`and_for_one_with_another_read_only_key`](../../crates/io/transport/src/tests/strangers.rs)
---
# reader-floods: a read-only key could crowd out the writers

**Fixed for the writers' places. The rest is open.**

**Found by** a model going through what a read-only key may send.

**How it showed.** A node with 32 places for programs gave them all to read-only ones, and refused one that writes.

**Cause.** A node counted neither places nor work by role.

**Fix.** Read-only links and their hedges take at most three quarters of the programs' places. A dialler itself says whether it is a command, so they also get only half of the commands' places, and cannot shut `revoke` out.

**Cost.** A node takes a quarter fewer read-only programs for its limit on open files.

**Why the rest is open.** One read-only key can still take the places of all other readers, or keep a node busy with reads. No byte or answer changes, and `revoke` ends it. It takes a fair share of each node's places and time for each key, through the gateways too. That was not built.

**Tests.** `read_only_programs_leave_room_for_one_that_writes`. The open part: `and_for_one_with_another_read_only_key`, which is expected to fail.
