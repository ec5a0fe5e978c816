# rename-hides-key: after a rename of `--dir`, a running copy cannot attach again (open)

**Found by** a model testing the operator's tools.

**Cause.** `HOLDFAST_CLUSTER` is a path in that folder. What is attached goes on, and copies that start later get the new path.

**Why it is open.** A path through `/proc` would outlast the rename, but would mean nothing in a container or on another machine, to which scripts pass it today. It was not built.

**Test.** `a_running_copy_can_attach_after_a_rename`. It is expected to fail.
