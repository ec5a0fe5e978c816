# `force`, `run` and `up` act on facts, and not on timing

**The problem.** Several commands inferred a fact from when something happened: that a repair had ended, that a copy had read its terminal, that two files were equal, that a folder was the original.
Each fix of such a guess made the next bug. Five cases were expected failures at `3d4daf35`. Each command now gets the fact, or refuses.

## `force`
**The guess.** A repair had ended once it had got no further for 5 s. Three rounds of fixes added rules for cuts, pauses and fetches that begin anew ([cut-ends-repair](../bugs/cut-ends-repair.md)), and [two cuts](../bugs/second-cut-ends-repair.md) still zeroed pages that a disk had.

**The fact.** The damaged replica knows whom it has asked, and what they answered. It asks in passes. A pass that brought nothing, and during which the same peers answered with the same states, proves that those peers cannot help.
`force` names the nodes that hold some of the group, the replica asks them too, and `force` goes on only when such a pass has covered them all. After 30 s with nothing lent, or 30 s in all without a lender's answers, it fails and names the nodes.

| option | why not |
|---|---|
| Count each cut as progress. | It waited for ever beside a dead node. |
| Use `has_done_what_it_can`, which lets a damaged replica vote. | It stays set, and waits for all the voters, so it is never set beside a node in `--without`. |
| Keep one verdict for each lender. | One lender's pages may need another's entries, so a verdict that was reached while the second was cut off is wrong. |
| Put the verdict in the node's status. | That type is frozen. `AskSearch` goes only to nodes whose status shows level 3, so it also works on the directories of a cluster at level 2. |

**Cost.** Where damage remains, up to two vain passes. The salvage's damaged nodes must run 0.4.0.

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

## Founding
**The guess.** Machines with no directory and no marker were new. But containers that lose their folders look the same, and [served an empty space](../bugs/refound-from-first-file.md).

**The fact** is the operator's word, `--first-start`. The same line must start a node the first time and after a crash, so it is asked for only once the clock is a day away from the time of `init`. That first day remains a limit.
The day counts in both directions, so a clock that is hours off does no harm, and one that shows 1970 founds nothing. `run` knows when it founds a cluster, and gives the flag.

| where the time could go | why not |
|---|---|
| A new field of the file | 0.3.0 refuses unknown fields, so its programs and nodes could not use the file. |
| A comment | A tool that parses the file and writes it again drops it, and so does `grant` of 0.3.0. |
| The file's own time | Each copy, and each mount of a container's secret, renews it. |
| **Four of the id's eight random bytes** | Chosen. Every release and tool keeps the id, and it is sealed against edits. Two clusters with one layout that are made in one second share an id once in 2^32. |

An older id reads as a random time, so an older file needs the flag. That protects the clusters that exist, at the price of one flag for a file that was made before the upgrade and never started.
On any given day, one older file in 25,000 looks new, and behaves as it did under 0.3.0.
