---
status: fixed
---
# attach-binds-dying-history: a program that attached as a forced root returned was refused for good

**How it showed.** In two seeds of `--histories`.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H2.

**Cause.** It bound itself to the former history, just before the forced one took over.

**Fix.** A cluster is no longer forced on: see [discarded-serve](discarded-serve.md). A salvage has a new secret, so no earlier process or program meets it. If its own processes are made to meet this, it costs only that salvage, which is begun again.

**Test.** `salvage::a_program_that_attaches_as_a_node_with_an_order_to_force_returns_is_served`, in which the program is refused if real nodes obey. The other tests in `testing/sim/tests/suite/salvage.rs` show that no real root is forced on, and `a_second_salvage_knows_nothing_of_the_first`, in `crates/cli/tests/commands/force.rs`, that a salvage can be begun again.

**Cost.** As for [discarded-serve](discarded-serve.md).
