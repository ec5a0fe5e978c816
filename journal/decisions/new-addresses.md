# Moving machines to new literal addresses

**The problem.** If two machines of three came back with new IP addresses, the cluster was down with intact disks. `replace` needs a root, and an edited file is [refused](../bugs/edited-clone.md), a salvage's too.
Only the old addresses got the data back. We wanted a command that moves them in place, on one condition: the old and the new addresses never both form a majority.

## No such command exists
Take two histories. In the first, a majority's disks are now at new addresses, and nothing answers at the old ones. In the second, those disks were *copied* to the new addresses, and the originals are stopped or cut off.
The command and the nodes at the new addresses see the same in both. They must go on in the first, so they do in the second. The originals then see an ordinary restart or a healed cut, which they must survive. Both sides confirm writes.

| attempt | where it fails |
|---|---|
| Ask the old addresses first, or for ever after | The originals are stopped meanwhile, or behind a firewall, as a test network's would be. |
| Write the move into each directory | It is written into the copies. |
| Require a node that has not moved to agree | It is a minority. Two running originals go on without it. |
| Tie a directory to its machine's id or its disk's serial number | Images copy the first, and a real move often changes either. |
| A new secret for the moved cluster | The sides never meet, so `edited-clone` would pass. But both serve, under one cluster id, and one wrong start line would mix their directories. |
| Commit the move beforehand, at the old addresses | This alone escapes the argument. But it is no help after the event, and `replace` already serves a planned move. Not built. |

So the command is left out.

## What we built instead
A salvage already has the properties that are needed: its own secret, throwaway copies, no writes and no programs. So `force --out` takes `--moved`, and the salvage's transport dials those addresses whatever the view says.
The protocol knows nothing of it. A cluster's own file with such a list is refused as edited, and marking it as a salvage changes its key.
With all disks there, nothing is forced. The result is a new cluster with a new id, which no old directory, file or program can join.

**What it costs.** Room for a copy, the time of a backup and a restore, and a restart of the programs. The backup is marked as salvaged even if nothing was forced, so `restore` asks for `--accept-loss`.

`crates/cli/tests/commands/moved.rs` moves two nodes of three, and repeats `edited-clone` with the option beside a running cluster.
