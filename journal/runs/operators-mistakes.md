# The operator's mistakes, on real processes

The simulator has twins and histories, but not the greeting, the note file, the survey or the commands. So the same cases were staged
on real processes: `commands/identity.rs` where one machine will do, and seven faults of `holdfast chaos` where it takes several, or load.
They found two bugs that the simulator could not.

## A program kept its link to the machine that had hung
The first run of `twin` broke P6: sections took 5.1 s, from the cut of one neighbour until it healed. The hung machine's kernel goes on
acknowledging, so nothing ended a program's link to it. Other nodes were spared, because the new machine dials them, and a dial replaces the link.
Nobody dials a program. It got by through followers, until the cut took one of those away too.

The view already says when a node has a new process. We had three ways to use that:

| end the link | |
|---|---|
| if its hello named an earlier registration | A link made just after a start names none, so it would stay. |
| at every new registration | Every ordinary restart would lose its fresh links, and what was on them. |
| **if its hello named another process** | Eight more bytes in the hello. Taken. |

The node's name is looked up again at the same moment, and a dial that waits for the old machine's hello starts afresh if the name has moved.
With the same seed, the slowest section then took 0.7 s.

*Why it was missed.* The simulator has no connections that outlive their use. The lab knew nodes by address, so no machine could take another's
place. It now has a hosts file of its own.

## Removed nodes founded a second cluster, and programs believed it
The worry was that `holdfast node` without `--id` starts a removed node. By itself that does nothing: with the current cluster file, founding needs the
vote of every node in it, and the live ones refuse. The harm comes from the *first* file, which is what a removed machine still has, beside a
directory that we told the operator to delete. Three such nodes know of nobody else, and found a cluster with the right secret. A program with
the current file asks the first nodes first. It read 0 where 7 had been committed. The first nodes of a grown cluster do the same if their volumes do not mount.

- **List the removed nodes in the file.** The old file has no such list, and the unmounted nodes are not removed. We added it all the same, so that the line
  without `--id` leaves their ports and directories alone. Nothing rests on it.
- **Have the cluster call removed nodes.** Founding takes a tenth of a second, so a clock would decide.
- **Write the history's name into the file.** Then emptied nodes could never be founded anew under it, as a restore in place needs.
- **Ignore a history that has never heard of all the file's nodes.** Taken. The file gains a node only after the root has logged it, so the true history
  has heard of them all. A second one has not: had it known of a live node, it would have needed its vote.

The count must be the root's own. A node's copy of the view also lists what its cluster file does. And a cluster that is founded anew under a grown file must pass,
so the founding entry now names the nodes that voted. A forced root may have forgotten nodes, and is exempt. `status` chose between histories by majority, which the three ghosts
could tie; it now prefers one that accounts for the file.

A program that has only the first file still cannot tell. Nothing that it or those nodes can reach knows better.

*Why it was missed.* The documents said "do not do that", and the tests obeyed.

## Can they fail?
Each test was run with its check taken out. Two passed all the same: the second `force`, and `other-history`. Both asked only `status`, which sets
a foreign node aside by itself, and a live leader kept the intruder from winning. They now also require that the nodes refuse each other.

Without the look at the node's address, a mistyped `--id` took a running node's place from the wrong machine, and sections failed for as long as it ran.
That look gave up after half a second, which a busy node can take. It now waits up to five, once something there has taken the connection.

One run of all 49 faults then passed: 1,947,393 sections, the slowest 1.11 s, in a debug build on a busy machine.
