---
status: fixed
---
# restart-through-removed-folder: a node exited in a restart, since its working folder was gone

**How it showed.** The nodes had been started as `../bin/holdfast`, from a folder that was later removed. The first to restart could not find its program.

**Found by.** A model that tested the fix for [restart-through-link](restart-through-link.md), on real processes.

**Cause.** The path that it kept led through that folder.

**Fix.** Each leading `..` is taken off the working folder at the start.

**Test.** `a_node_restarts_though_the_folder_that_it_was_started_from_is_gone`, among the tests of the commands. It fails without the fix.

**Cost.** None.
