---
status: fixed
---
# uids-differ-no-restore: nodes with different users could not read each other's parts

**Found by** a model that tried to break the fixes to backups, before any release had them.

**How it showed.** The nodes' user had another number on each machine, so the folder was open to all. Backups succeeded, and the restore failed with "Permission denied".

**Cause.** The [closing of parts](backup-open-to-all.md) gave each mode 0600 there.

**Fix.** In such a folder a part is readable, but nobody else can learn its name: its subfolder cannot be listed, and the point cannot be read. To refuse the set-up would have broken one that the guide allows.
The cost is that workers of 0.4.0 cannot flush such a subfolder, so a backup by this release's command into it needs the nodes restarted first.

**Tests.** The case `uids-differ-no-restore`, which also lets a stranger look.
