# unsaved-job-needs-its-machines: after a job that made no backup, the next needs the same machines (open)

**Found by** the model that wrote [`holdfast run`](jobs.md).

**Cause.** Slurm ends a job whose script's machine dies, so there is no backup. The nodes' addresses are part of the cluster's id, so their directories serve on no other machines, even from a file server.

**Why it is open.** The first job's nodes may live on behind a cut, and write to those directories. A salvage with `--moved` works on copies, but `run` does not make one by itself. That was not built.

**Test.** The case `unsaved-job-needs-its-machines`. It is expected to fail.
