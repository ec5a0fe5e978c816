---
status: fixed
---
# folder-of-nodes-user: root could not back up into a folder of the nodes' user

**Found by** two models, which tested the operator's tools and the public reports of 0.4.0 from outside.

**How it showed.** The nodes ran as their own user, as under the systemd unit, and could write to the folder. Every `backup --to` by root failed with "Permission denied".

**Cause.** The command gave its subfolder the folder's mode, and not its owner or group.

**Fix.** It gives the subfolder and the point both, as far as it may. There is no cost.

**Tests.** The case `folder-of-nodes-user`.
