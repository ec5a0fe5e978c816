---
status: open
kind: wrong
summary: After `give-up --accept-loss`, or with `trust-disks` on, a confirmed write is gone if one remaining disk was put back to an old copy and the other was behind.
workaround: Give neither word while a disk may be an old copy.
tests: [`the_operators_word_beside_an_old_disk_loses_no_write`](../../testing/sim/tests/suite/limits.rs)
---
# word-beside-old-disk: a wrong word of the operator's loses commits in silence (open)

**Found by** a model that went through what the documents and the journal of 0.4.0 leave open.

**Cause.** Both commands are the operator's word that no remaining disk is old, and the nodes take it. The two directories are just as they would be after a power loss at the time of the copy, when the nodes must go on. So nothing in them can tell.

**Why it is open.** Where only the directory goes back, [a marker with each group's position](../runs/limits-reviewed.md#a-marker-that-follows-the-log) could. Written now and then, it would catch copies that are older than that interval, and not the rest. That has not been built.
`holdfast run` does [the like](unsaved-run-takes-old-disks.md) at each start and save. Later backups [follow the loss](../decisions/backup-pasts.md), and do not mix the two pasts.
