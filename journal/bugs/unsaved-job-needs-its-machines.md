---
status: open
kind: crashes
summary: After a job that made no backup, the next `holdfast run` needs most of its machines, even if the disks are on a file server. Slurm ends a job so when its script's machine dies.
workaround: Ask for the `--nodelist` that it prints.
tests: [`unsaved-job-needs-its-machines`](../../testing/cases/cases/unsaved-job-needs-its-machines.py)
---
# unsaved-job-needs-its-machines: after a job that made no backup, the next needs the same machines (open)

**Found by** the model that wrote [`holdfast run`](../decisions/jobs.md).

**Cause.** Slurm ends a job whose script's machine dies, so there is no backup. The nodes' addresses are part of the cluster's id, so their directories serve on no other machines, even from a file server.

**Why it is open.** The first job's nodes may live on behind a cut, and write to those directories. A salvage with `--moved` works on copies, but `run` does not make one by itself. That was not built.

**Test.** The case `unsaved-job-needs-its-machines`. It is expected to fail.
