---
status: fixed
---
# rename-hides-key: after a rename of `--dir`, a running copy could not attach again

**Found by** a model testing the operator's tools.

**How it showed.** The next step of a script could not read its cluster file.

**Cause.** `HOLDFAST_CLUSTER` is a path in that folder. A path through `/proc` outlasts the rename, but means nothing in a container or on another machine, to which scripts pass the variable.

**Fix.** The copy gets both. Its parent keeps the folder open, and names the file through `/proc` in `HOLDFAST_RUN_KEY`. A cluster file that does not open is looked for there, if it has that file's name. No two starts of any copies share a name, so a predecessor cannot pick up its successor's key.

**Cost.** One open file for each copy. A program that cannot see its parent's `/proc`, as in a container, still needs the folder at its old path.

**Test.** `a_running_copy_can_attach_after_a_rename`.
