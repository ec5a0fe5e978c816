---
status: fixed
---
# salvage-of-a-wrong-dir: `force` passed over a node with a mistyped `--dir`, and did not say so

**How it showed.** On real processes. A salvage's node whose `--dir` is missing or wrong runs as an empty one. It answers, so it needs no `--without`, and `force` named only the nodes that were absent.
So the best copy could be left out of the backup with no sign of it. The originals were safe.

**Found by.** A second reader of the salvage, on real processes.

**Cause.** As for [force-drops-last-copy](force-drops-last-copy.md): only the operator can tell a lost disk from one that was not given to the node.

**Fix.** For each group, `force` names the members that answer with nothing, before it asks for `--accept-loss`.

**Test.** `force_names_the_nodes_that_answer_with_nothing`, in `crates/cli/tests/commands/force.rs`.

**Cost.** None.
