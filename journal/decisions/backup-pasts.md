# A backup adds only to its own past

**The problem.** A later backup copies the lines that have changed since the last point's stamp. If a home has lost commits in between, the result is a state that never existed, and it lacks confirmed writes.
Release 0.4.0 compared only what the root knows: its timeline, and the operator's last order. Testers found [three](../bugs/point-of-two-pasts.md) [ways](../bugs/give-up-keeps-chain.md) [past](../bugs/old-lone-disk-keeps-chain.md) that, and a fourth with trusted disks.

| option | verdict |
|---|---|
| Mend each way at the root: draw a timeline at a rise of the level, and log an order at each `give-up` | The root cannot know that a home went back. Two of the four ways would stay. |
| End the chain when any node has restarted | Right, and needs only the view. But among 64 machines most backups would copy everything. |
| A timeline in each home's log, drawn by a leader that has restarted, and at each give-up, salvage and rise of the level | This was the plan. It takes a new command, a new field in checkpoints and digests, and a new question. It leaves a cluster unprotected until `upgrade --finish`. And it is again a list of occasions: a survivor that was behind may win beside two old disks, and has not restarted. |
| Each backup logs a random mark at each home, and the next looks for it | Exact, so no restart would end a chain. But a backup would have to write, also on full disks, and a home that goes back and forth during a pass has the mark at both ends. |
| **Compare the voters' incarnations** | Chosen. |

**The choice.** Each group's log has such a timeline already. A group loses commits only in a recovery election, and [whoever votes there becomes a new incarnation](incarnations.md), with a name that no disk can repeat.
So a group has all that it had while most of its voters are the same incarnations. Every replica's status lists them, at level 3 too. The command stores them in the point, and compares them before and after each pass. Nothing on the nodes has changed.

- **Most must remain.** My first guess was that one unbroken voter is witness enough. With trusted disks or the operator's word, two old disks go on without it, and their log still admits it. [The model](../../testing/model/src/pasts.rs) finds that.
- **Whoever speaks for a group must be backed.** A leader that has slept through it all says that it leads, and names the old voters. So most of them must answer as those incarnations. At first only a leader could speak, which [one cut link](../bugs/cells-cut-stops-backup.md) turned into no backup.
- **One home ends the whole chain,** and not only its stripe's. A try that it has lost may be in doubt at another home, and slots may have moved.
- **A point of 0.4.0 names no voters,** so nothing is added to it. The list follows the manifest, where 0.4.0 does not look. So either release restores the other's points while an upgrade can still be undone.
- **A single file had the same fault** between its passes. The command compares there too, and begins again. Any key may take such a backup, perhaps through cells from a machine that reaches few nodes, so a group that it sees at neither look does not stop it. One that it sees at only one [does](../bugs/file-of-two-pasts.md).

**The price.** The next point is a whole copy after most nodes of any group have restarted or been replaced, even one at a time, and even if nothing was lost. A pass during which that happens starts again from nothing. With one or two replicas, that is every restart.
The command of a backup into a folder must reach most of each group's nodes, when it begins and ends.

**Not covered.** A machine that is resumed from a snapshot with its memory, unnoticed, is the same incarnation. That is the limit [node-memory-snapshot](../bugs/node-memory-snapshot.md), and a timeline in the log would miss it too.
