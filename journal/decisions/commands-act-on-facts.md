# `force`, `run` and `up` act on facts, and not on timing

**The problem.** Several commands inferred a fact from when something happened: that a repair had ended, that a copy had read its terminal, that two files were equal, that a folder was the original.
Each fix of such a guess made the next bug. Five cases were expected failures at `3d4daf35`. Each command now gets the fact, or refuses.

## `run`'s input
**The guess.** Copy 0 had the terminal itself, and the run watched by inotify whether it had read. If it may have, its successor got a baited terminal that killed it at its first read.
That took 188 lines, and still [missed a poll](../bugs/polled-typing-is-missed.md) and [refused a shell](../bugs/trap-refuses-shell.md).

**The fact.** The run reads the terminal, as it did under Slurm, so it has all that any copy has seen. It fills the pipe before each start, for programs that poll once. The copy loses `/dev/tty`, which would be a way around the pipe.

| option | why not |
|---|---|
| Hand over the terminal, and never restart. | Most runs by hand read nothing, and would lose their restarts. This is what `--restarts 0` does. |
| Give the copy a pseudo-terminal, and replay into it. | A replay would race with the program's changes of mode, and repeat keys against a screen that has changed. Not built. |
| Read nothing from a terminal that does not control the run. | `su -c` needs that input, and looks just like `setsid`. |

**Cost.** An interactive program needs `--restarts 0`. A run in the foreground takes what is typed ahead for the shell, as `ssh` and `srun` do, and so does one under `setsid`.

## Copies of `up`'s folder
**The guess.** If `up` slept for a second and then gave each file a new time, `rsync` would copy them all. Two folders that [stopped together](../bugs/stopped-together-rsync-skips.md) got the same time, and taking turns worked only on one machine.

**The fact.** `up` lists each file's digest when it stops. The list has a random name, so no tool skips it. It also holds its own inode and time of birth, so only a copy of it is checked.
That spares the original a second reading, and leaves damage there to the nodes' own repair. A copy that was changed on purpose starts once its list is deleted.

**Cost.** Each stop reads the nodes' files, where it slept for a second, and so does a copy's first start. A second pass of `rsync` without `--checksum` may now be refused, where the new times had made it whole.

## Which folder is the original
**The guess.** The same path and time of birth meant the same folder, since an overlay changes the inode. But [two folders can be born together](../bugs/twin-takes-disks.md). And an unsaved copy whose original was out of sight was taken to have been moved, so the first to run got the `--disks`.

**The fact.** The seal is a file, and keeps its identity on an overlay. A run with `--disks` now writes one too. With a new inode and no intact seal, the identity is in doubt, and an unsaved folder in doubt is always refused until the user gives `--accept-loss`.
Looking for the old inode beside the copy was the other option. It misses an original that was moved further away.

**Cost.** An unsaved folder with `--disks` that was moved to another file system needs that option once.
