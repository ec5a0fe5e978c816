---
status: fixed
---
# forced-half-section: programs read half of a section after `force`

**How it showed.** A section wrote to two homes. One was forced on from a replica that had missed it, and programs were shown the other half. This is also the row half-sections-after-force.

**Found by.** The review of `b30b8ef7`, as the case `forced-half-section`. The project's earlier records had a form of it (A7).

**Cause.** The half is on no disk that is left, and the forced cluster served programs as if nothing were missing.

**Fix.** The cluster waits for its disks. A salvaged backup may still hold half a section, which nothing can mend, so it is marked, and goes only into a new cluster and only with `--accept-loss`. See [discarded-serve](discarded-serve.md).

**Test.** `only_a_salvage_has_half_a_section`, in `testing/sim/tests/suite/salvage.rs`, and `a_salvage_serves_only_a_backup_and_never_mixes_with_the_cluster`, in `crates/cli/tests/commands/force.rs`.

**Cost.** As for [discarded-serve](discarded-serve.md).
