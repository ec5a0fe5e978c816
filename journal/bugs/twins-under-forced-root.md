---
status: fixed
---
# twins-under-forced-root: a forced root could keep the stale one of two twins

**How it showed.** By reading: a forced root had forgotten both processes of a node, and the first to report stayed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L14.

**Cause.** The order of a node's processes is kept only by the root.

**Fix.** A cluster is no longer forced on: see [discarded-serve](discarded-serve.md). A salvage has a new secret, so no earlier process or program meets it. If its own processes are made to meet this, it costs only that salvage, which is begun again.

**Test.** `salvage::an_order_to_force_the_root_on_does_not_bring_a_twin_back`, in which the twin takes its successor's place if real nodes obey. The other tests in `testing/sim/tests/suite/salvage.rs` show that no real root is forced on, and `a_second_salvage_knows_nothing_of_the_first`, in `crates/cli/tests/commands/force.rs`, that a salvage can be begun again.

**Cost.** As for [discarded-serve](discarded-serve.md).
