---
status: fixed
---
# attachments-all-dial: every attachment of a process tested a slow node

**How it showed.** On a busy machine, `attaching::so_are_the_attachments_of_one_process` failed now and then. The profile was full of handshakes, and the last attach timed out.

**Found by.** [Repeated runs of the tests](../runs/staging-under-load.md) beside other load.

**Cause.** Test dials are sampled by process, and each of a sampled process's 84 attachments made them.

**Fix.** Only its two oldest do. Any other still dials a node that it needs.

**Test.** `a_process_with_many_attachments_dials_a_suspect_only_a_few_times`.

**Cost.** None known.
