---
status: open
kind: crashes
summary: `backup --to` fails if the nodes have their own user and the command runs as root.
workaround: Run the command as the nodes' user.
tests: [`folder-of-nodes-user`](../../testing/cases/cases/folder-of-nodes-user.py)
---
# folder-of-nodes-user: the parts' folder belongs to the command's user (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `backup --to` fails if the nodes have their own user and the command runs as root.

**Cause.** The command gives the new subfolder its parent's mode, but not its owner or group.

**Why it is open.** No fix has been tried yet. One to try: give it those too, as far as that is allowed.
