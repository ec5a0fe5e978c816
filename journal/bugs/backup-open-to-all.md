---
status: fixed
---
# backup-open-to-all: any local user could read a folder of backups

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** In a folder that `mkdir` had made under umask 022, a user with no key could read the space's data.

**Cause.** Parts followed the umask, and their subfolder had the folder's mode.

**Fix.** A part has mode 0600, or 0640 if the folder gives its group more rights than others. Its subfolder is closed likewise, unless everybody may write to the folder, since the nodes may have no other right there.
Every other file with users' data was private already, by its own mode or its directory's.
The cost is that a user who is neither root nor the nodes' needs such a group to check a backup, or to restore it into another shape.

**Tests.** `only_a_group_that_the_folder_favours_shares_the_owners_right_to_read_parts`, and the case `backup-open-to-all`.
