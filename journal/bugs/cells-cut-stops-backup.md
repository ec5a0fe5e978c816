---
status: fixed
---
# cells-cut-stops-backup: one cut link to a leader stopped a backup into a folder

**Found by** a model that tried to break the fixes to backups, before any release had them.

**How it showed.** In a cluster with cells, the command's machine could not reach one node, which led a home. The backup failed after a minute.

**Cause.** Only a leader could [speak for its group](../decisions/backup-pasts.md), and with cells nothing makes it hand over.

**Fix.** Any replica may, if most voters answer as the incarnations that it admits. That was the whole proof already, as the model shows. There is no cost.

**Tests.** `a_look_needs_most_of_each_group_and_none_of_its_leaders`.
