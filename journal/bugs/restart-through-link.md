---
status: fixed
---
# restart-through-link: `restart` ran the old release again

**How it showed.** The nodes had been started through a symbolic link. It was turned to a new release, and `restart` said "Done". Every node still ran the old one, until its next crash.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** A node asked the kernel for its program's file, and got it with all links resolved.

**Fix.** It keeps the path by which it was started. So do `up`, and the line without an id. A node that was started by a descriptor has no such path, and does as before.

**Test.** `a_restart_follows_a_link_that_was_turned_to_another_release`, among the tests of the commands. It fails without the fix.

**Cost.** A relative path [broke at first](restart-through-removed-folder.md). Links in the working folder's own path are still resolved, as the kernel has no other name for it.
