---
status: fixed
---
# removed-node-shuts-old-file-out: a removed node had itself hung up on

**Found by** a model testing the operator's tools.

**How it showed.** All nodes had granted keys, and were replaced. A program whose file listed only a removed node that still ran got `HF_UNAVAILABLE`.

**Cause.** The node began each link with its revocations, its own removal among them. The program closed the link before it had learnt the way.

**Fix.** Towards programs and commands, a removed node leaves itself out, and gives its list an earlier version. So the first current node's list replaces it. Nothing is lost in safety: a dishonest node would never have told.

**Test.** `a_removed_node_can_still_answer_a_program_that_knows_no_other`.
