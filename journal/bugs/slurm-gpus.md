---
status: fixed
---
# slurm-gpus: `run` started no node in a job that asked for `--gpus`

**Found by** a model that tried `run` in a job with GPUs.

**How it showed.** With `sbatch --nodes 3 --gpus 6`, Slurm refused every step. With `--gpus-per-task 1` the run worked, but all the copies of a machine got its first GPU.

**Cause.** Each node's and copy's step has one task on one machine, and inherited the whole job's request.

**Tried,** on Slurm 22.05. Unsetting `SLURM_GPUS` is not enough, since the controller then takes the request from the job. `--gres=gpu:N` and `--gpus-per-task=N` are refused on a machine with more than the average.
`--gpu-bind` does nothing in a step of one task.

**Fix.** Each step asks for `--gpus=N`, with the number that `scontrol` shows for its machine. The witness narrows the lists of devices to the copy's share. Copies are placed in proportion to the machines' GPUs.

**Not tried.** Real GPUs, Slurm's confinement of devices by cgroups, and later releases of Slurm. A copy can still open its machine's other GPUs, if it ignores those lists.

**Test.** The case `slurm-gpus`, which compares the copies with `srun`'s tasks for ten ways of asking.
