---
status: fixed
---
# nested-snapshot, inner-mode-ignored: an inner plain section lost its mode (fixed)

**Found by.** Models testing the C++ clients and the connectors of 0.2.0.

**How it showed.** A section of a snapshot read the present when it was nested, an ordinary one inside a `recent` one missed a commit, and a read-only inner one committed a write.

**Cause.** The runtime dropped the inner section's `Access`.

**Fix.** The whole section throws `Invalid` unless the outer one reads a state that the inner one could have read (`Access::may_be_part_of`), or if a read-only inner one writes. `root_or_create` takes any state.

**Cost.** A helper that calls `atomically` inside a snapshot's or a `recent` section must be given the same access.

**Test.** `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner`.
