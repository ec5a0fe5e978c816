---
status: open
kind: keys
summary: A program that is attaching accepts a removed or revoked node at that node's own address, until it has linked to another.
workaround: Switch that node off, or rotate and grant the programs' files afterwards.
tests: [`a_program_that_reaches_only_a_revoked_node_refuses_it`](../../crates/cli/tests/commands/keys/withdrawing.rs)
---
# attach-to-withdrawn-node: a program that attaches accepts a revoked node (open)

It has the cause of [missed-revocation](missed-revocation.md), which describes both.
