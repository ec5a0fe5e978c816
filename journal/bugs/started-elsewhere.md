---
status: fixed
---
# started-elsewhere: a node at another address led a home that nobody could reach

**How it showed.** A machine was gone, and its node was started on one with another address. It dialled out, caught up and took the lead of a home, which no program could reach from then on.

**Found by.** The review of `b30b8ef7`, as the case `started-elsewhere`.

**Cause.** A node that did not have its address listened on all that it had, in case it was behind NAT.

**Fix.** It refuses to start, before it touches its directory, unless `HOLDFAST_MACHINE` names its host. The guide no longer says to start a node "elsewhere".

**Test.** `a_node_does_not_start_at_another_machines_address_unless_told`, in `crates/cli/tests/commands/founding.rs`.

**Cost.** Nodes behind NAT, or behind a container's published port, need `HOLDFAST_MACHINE`.
