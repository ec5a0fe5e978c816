---
status: fixed
---
# cluster-file-race: two commands at once could drop a node from the cluster file

**How it shows.** Two `add`s read the file. The later writes both new nodes, and then the earlier writes only its own. The second node cannot start from that file until its `add` is run again.

**Found by.** A model that tested the operator's tools, by reading. The race itself was not seen.

**Cause.** Nothing kept a command from replacing the file between another's reading and writing.

**Fix.** A command holds `flock` on the file from its reading to its writing. If the file was replaced while it waited, it locks the new one.

**Test.** `resize::two_commands_take_turns_at_the_cluster_file` holds the lock as the later command would. Without the fix, the earlier one writes meanwhile.

**Cost.** A command that is paused with the lock makes the others wait, after their orders are given. On a file system without locks, `add` gives its order and then fails to note it.
