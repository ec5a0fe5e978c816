# One command for a job, here or under Slurm

## The problem
The solver's users get their machines from Slurm, for some hours, and other machines next time. A model that played a new user found a systemd unit and nothing else. Without help, a job needs `init`, a node on each machine, a wait, the program, and a backup before the limit; and the next needs to know whether that backup is the newest state. A cluster's addresses are sealed, so its disks are of no use on other machines.

## What Slurm does
Seen on 22.05, in `scripts/slurm-lab`, before the design was fixed:

| trial | result | so |
|---|---|---|
| A step's machine is cut off. | After `SlurmdTimeout`, **`srun` exits with 0**, with or without `--no-kill`. | No exit is believed until `squeue` has shown that the job still has the machine. |
| A step is started on a machine that was lost. | `srun` exits with 1, as a program might. | A failure on a machine whose nodes are silent counts as the machine's. |
| `srun` gets SIGTERM. | The task gets SIGKILL. | Copies are asked to stop through `scancel --signal`. |
| The batch script is killed. | Every step gets SIGTERM, the nodes too. | No backup can be made then. The disks must do. |
| `--cpu-bind=none` | A warning for each step, where the site has no binding. | `--whole` alone. |

## Choices
**A step for each machine's nodes, and one for each copy.** One step for all would need a wrapper on each machine to restart a copy, and a channel to tell it of a lost machine's ranks: a daemon of our own. The price is two `srun` processes for each machine, all on the first.

**One record, with one bit.** `run.json` names a cluster, and says whether the backup has all its commits. The bit is cleared before any program starts. Comparing files' times would rest on clocks, and on disks that the next job cannot see.

**Backup only after the programs have gone.** Backups at intervals would give a killed job something to fall back on, but only something stale, which must never be taken unasked.

A copy on a cut-off machine cannot be killed, and would rejoin if the cut healed during the backup. So each run's programs have a key of their own, which is revoked first.

A program with another key could come, commit and go during the backup. So the backup is repeated if an epoch besides its own began meanwhile, and a home's count of commits has changed. Epochs alone would let a dashboard keep a run from ever saving.
The moment between that look and the nodes' end stayed open, and [an order that closes the cluster](../bugs/commit-after-last-backup.md) has since replaced all this.

**The disks are inside `--dir` unless `--disks` is given.** A local `$TMPDIR` is quicker, but many sites empty it after each job, and a cancelled job would lose every commit since its start.

**The record names the folder that owns the disks.** The first version did not. `cp -a` of the folder, to try a variant, would have run on the original's disks, or deleted them.

**A local run saves too.** The first sketch spared it that. Then a look at the results on the login machine would have left the newest state there, and the next job would have refused.

**Disks are not trusted by default,** as everywhere. So a job that lacks one of its killed predecessor's machines needs `--accept-loss`.

**A lost machine's copy moves** to the machine with the fewest. That may crowd it. But a program that divides its work by rank would otherwise end with a part undone.

**The backup is tried five times.** It was tried once, until eight copies of the tests ran on two cores: twice the root took over 10 s to answer, and the run ended unsaved. That stall was not traced. It also shows with the disks in memory.

## Measured
Single runs of a development build, with four machines of `scripts/slurm-lab` on three shared cores, and disks in memory.

| | |
|---|---|
| A job that does nothing | 2 s |
| The solver on New York, one machine cut off and Slurm unaware | The others' last reports gave a slowest dispatch of 0.54 s. Stopping and saving took 24 s, of which 20 are the wait for the lost copy. |
| The next job, on four others | Verified, with 27,181 dispatches; 27,118 had been reported as confirmed. |
| 2 GiB: saving | 5 to 11 s, against a margin of 111 s |
| 2 GiB: starting from the disks, and from the backup | 7 s and 44 s, which is why the disks come first |

## Not built
- Surviving the batch script's own machine. Slurm ends the job then; `salloc` from a login machine avoids that.
- Using disks in `--dir` from other machines with no backup. That is a salvage, since a moved disk looks like a copy.
- Giving nodes to a job's further machines when it goes on from disks. They get some in the run after.
