# up-keeps-its-ports: a folder of `up` starts only where its ports are free (open)

**Found by** a model testing copies of folders.

**How it shows.** A copy is refused while its original runs. Nor does a cluster start if another program has taken one of its ports while it was down. The same user's other clusters avoid those ports, and a saved `run` goes on from its backup.

**Cause.** The addresses are part of the cluster's id, which every directory holds.

**Why it is open.** A salvage's file can move nodes, but any other is refused if it does, on purpose: moved disks look just like copies. Release 0.2.0 would refuse such a file too, and `status` and `add` would go by the old addresses. It was not built.

**Test.** `a_copy_runs_beside_its_original`. It is expected to fail.
