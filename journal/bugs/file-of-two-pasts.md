---
status: fixed
---
# file-of-two-pasts: one stall at its start let a file mix two pasts

**Found by** a model that tried to break the fixes to backups, before any release had them.

**How it showed.** A home's node was paused for 1.5 s as `backup --out` began, and later went back to an old disk. The file had part of a section.

**Cause.** The command looked at the groups once, and passed over any that it had not seen both before and after the copy.

**Fix.** Each look lasts up to 3 s while a group is missing, and the backup begins again if a group is seen at only one of the two. The cost is those 3 s on a machine that can never see some group.

**Tests.** `a_look_needs_most_of_each_group_and_none_of_its_leaders`.
