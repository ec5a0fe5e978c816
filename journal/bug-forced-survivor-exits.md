# forced-survivor-exits: the survivor of `force --root` exited as replaced

**How it showed.** In one seed of `--forces`, which left a home with no leader.

**Cause.** Not traced to its end: it takes a former history's disks that return, and a repeated `force`.

**Fix.** A cluster is no longer forced on: see [discarded-serve](bug-discarded-serve.md). A salvage has a new secret, so no earlier process or program meets it. If its own processes are made to meet this, it costs only that salvage, which is begun again.

**Test.** `salvage::a_node_that_is_told_twice_to_go_on_as_the_root_does_not_end` stages what we supposed. It passes even if real nodes obey, so it does not confirm that cause. The other tests in `testing/sim/tests/suite/salvage.rs` show that no real root is forced on, and `a_second_salvage_knows_nothing_of_the_first`, in `crates/cli/tests/commands/force.rs`, that a salvage can be begun again.

**Cost.** As for [discarded-serve](bug-discarded-serve.md).
