---
status: open
kind: keys
summary: A program that attaches believes a hostile holder of one withdrawn node's key, if that also runs a node which the program's file does not list. The second node can void the honest nodes' word against it, too.
workaround: Rotate after such a loss, and then grant the programs' files anew.
tests: [`one_granted_key_is_not_both_witnesses`](../../crates/io/transport/src/tests/witnesses.rs)
---
# one-key-two-witnesses: a withdrawn key vouches for itself

**Found by** a model reading the fix that let old cluster files attach again.

**Cause.** A program waits for two witnesses ([attach-to-withdrawn-node](attach-to-withdrawn-node.md)). At first they needed different keys, which shut out an old file where all nodes share one.
Now a node that was added later counts whatever its key, and the program cannot tell such a node from one that the impostor has made up. Release 0.3.0 believed the first node alone.

**Not tried.** Demanding different keys unless the key is one that the file's listed nodes all share.
