---
status: fixed
---
# force-drops-last-copy: `force` gave up the only copy because its node was restarting

**How it showed.** The preview named a replica. Its node was restarting when `--accept-loss` was added, so an empty replica was picked, and the good one was deleted when it returned. This is also the row force-passes-over-slow-node, and it made the test `a_program_does_not_read_what_forcing_the_root_and_the_homes_has_discarded` fail now and then.

**Found by.** The review of `b30b8ef7`, as the case `force-drops-last-copy`. The project's earlier records had a form of it (L30).

**Cause.** A node that was silent for five seconds counted as gone, so a clock decided what was deleted.

**Fix.** Every node must answer, or the operator must name it in `--without`. And only a copy is ever discarded: see [discarded-serve](discarded-serve.md).

**Test.** `the_only_copy_is_not_passed_over_because_its_node_is_silent`, in `crates/cli/tests/commands/force.rs`, and `the_last_copy_outlasts_an_order_and_a_salvage_that_passed_it_over`, in `testing/sim/tests/suite/salvage.rs`. The tests that replace the flaky one name the missing nodes, and the command goes on from the root to the homes by itself.

**Cost.** `force` refuses while a node that was not named is silent.
