# Output paths that are links, and the systemd unit

**The problem.** As root, `backup --out /dev/stdout > monday.backup` exited 0. The file held one line of text, and the backup had replaced the link `/dev/stdout`.
The check followed the link, and the rename did not. `init` had the same fault, and so had `up` with a link that led nowhere.

| option | verdict |
|---|---|
| Refuse every link | Safe, but `latest.backup` and a cluster file on another volume are ordinary uses. |
| Open the path and write in place | Serves pipes too, but a backup that fails would destroy the last good one. |
| `canonicalize`, then rename | Fails for a link whose file does not exist yet. For `/dev/stdout` it replaces the file behind the shell's descriptor, so whoever reads by that descriptor finds no backup. |
| Follow the links one at a time, and refuse one that stands in `/proc` | Chosen. |

`force --out` already refused any name that exists, and `add` already followed links. The tests are in `crates/cli/tests/commands/links.rs`.

## The unit
With `DynamicUser`, systemd keeps state in `/var/lib/private`. A volume on `/var/lib/holdfast` got only links, and the data went to the root disk, beside the markers.
Telling operators to mount on `/var/lib/private/holdfast` would have needed no upgrade step, but whoever mounts on the obvious place would still be wrong in silence.
So the unit has a fixed user, and spells out the sandbox that the dynamic one implied. Nodes on one disk now have one user, which they need in order to share its room.

`CPUWeight` counted only within the template's own slice: a core was shared 48:52 with another service, and 89:11 with `Slice=system.slice`.
That would still leave a program started over ssh, in `user.slice`, with half. So the unit is in the root slice. We checked that with `systemd-analyze`, and did not measure it.

`%d` needs systemd 251, which Ubuntu 22.04 lacks. `${CREDENTIALS_DIRECTORY}` is as old as `LoadCredential`.
