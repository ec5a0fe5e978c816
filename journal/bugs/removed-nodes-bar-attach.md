---
status: fixed
---
# removed-nodes-bar-attach: programs waited for removed machines, and could not attach

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** A cluster with cells was enlarged by 250 machines and shrunk again, and those were switched off. It was healthy, yet 11 of 12 programs with the current file failed to attach.

**Cause.** The file lists the removed nodes, but the library did not read that list. It drew its first gateway among all machines, and searched from the newest node down.

**Fix.** It tries the nodes that its file lists as removed last, both as gateways and in the search. The list stays out of its first view, to which the root's changes are applied from the first on.

**Test.** `orders::programs_with_the_current_file_wait_for_no_removed_node`, in the simulator.

**Cost.** None.
