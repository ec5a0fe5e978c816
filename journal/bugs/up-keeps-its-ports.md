---
status: open
kind: crashes
summary: A folder of `holdfast up` does not start while another program has one of its ports. That includes its own copy, if `--port` names the same ports.
workaround: Stop that program, or start a copy of the folder.
tests: [`a_folder_starts_although_another_program_has_taken_its_port`](../../crates/cli/tests/commands/up.rs)
---
# up-keeps-its-ports: a folder of `up` starts only where its ports are free (open in part)

**Found by** a model testing copies of folders.

**How it showed.** A copy was refused while its original ran. Nor does a cluster start if another program has taken one of its ports while it was down.

**Cause.** The addresses are part of the cluster's id, which every directory holds.

**Fix, for copies.** A salvage's file could move nodes already. Any other was refused if it did, since copied disks could then take the places of their originals. But a copy under `up` draws a secret of its own, so it can meet none of them. It now gets new ports in the same write, under a checksum, `copy_seal`. `status` and `add` go by the new addresses.

**Cost.** Release 0.2.0 refuses such a file. So a copy keeps its ports if an earlier release founded the cluster and it was at level 1 at its last start, where that release's programs may attach. It also keeps them if `--port` names them.

**What is open.** A folder that is no copy keeps its ports, whoever has taken them. Every key that was granted names them, so a move would shut those programs out for good, over a conflict that may pass. The same user's other clusters avoid those ports.

**Tests.** `a_copy_runs_beside_its_original`, and `copies_of_copies_have_their_own_addresses_and_keep_their_own_commits`. `a_folder_starts_although_another_program_has_taken_its_port` is expected to fail.
