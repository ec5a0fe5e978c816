---
status: fixed
---
# forced-survivor-exits: the survivor of `force --root` exited as replaced

**How it showed.** In one seed of `--forces`, which left a home with no leader.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H3.

**Cause.** A forced root's versions leap. The survivor had been registered by a former history's disks, at a low version. It was then forced on from a later history's view, which listed its earlier process at a high one, and it took that for its successor.

**Fix.** A cluster is no longer forced on: see [discarded-serve](discarded-serve.md). A salvage has a new secret, so no earlier process or program meets it. If its own processes are made to meet this, it costs only that salvage, which is begun again.

**Test.** `salvage::a_node_that_is_told_twice_to_go_on_as_the_root_does_not_end` stages that. If real nodes obey, the survivor ends as replaced. The other tests in `testing/sim/tests/suite/salvage.rs` show that no real root is forced on, and `a_second_salvage_knows_nothing_of_the_first`, in `crates/cli/tests/commands/force.rs`, that a salvage can be begun again.

**Cost.** As for [discarded-serve](discarded-serve.md).
