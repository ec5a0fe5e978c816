---
status: fixed
---
# share-behind-a-link: no backup where the folder's path is a link on the command's machine

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** All machines saw the folder at one path, but on the file server that was a link. `backup --to` failed there.

**Cause.** The nodes were sent only the link's target.

**Fix.** A node that cannot use the target is given the path as the user named it, in backups and restores. The target stays the first choice, since a link may exist on the command's machine alone. A wrong folder does no harm: workers make no folders, and parts have random names. The cost is one failed attempt for each node.

**Tests.** The case `share-behind-a-link`.
