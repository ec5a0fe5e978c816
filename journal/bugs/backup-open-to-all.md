---
status: fixed
---
# backup-open-to-all: any local user could read a folder of backups

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** In a folder that `mkdir` had made under umask 022, a user with no key could read the space's data.

**Cause.** Parts followed the umask, and their subfolder had the folder's mode.

**Fix.** A part has mode 0600, or 0640 if the folder gives its group more rights than others. Its subfolder is closed likewise. A folder to which everybody may write [takes another way](uids-differ-no-restore.md).
Every other file with users' data was private already, by its own mode or its directory's.
The cost is that a user who is neither root nor the nodes' needs such a group to check a backup, or to restore it into another shape.

**Tests.** `only_the_owner_and_a_group_that_the_folder_favours_can_find_parts`, and the case `backup-open-to-all`.
