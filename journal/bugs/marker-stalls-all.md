---
status: fixed
---
# A stalled folder of markers stopped every node

**Found by** a model testing replication and storage (`marker-stalls-all`).

**How it showed.** The shared folder of the cluster file stopped taking writes. At the next change of the root's members all nodes fell silent, although their own disks were sound.

**Cause.** The protocol's thread wrote and flushed the marker, the note and the revoked keys.

**Fix.** One `Scribe` for each file writes it on another thread. Only what depends on the file waits: the report that the note is written, the word that a revocation is saved, and a new directory's takeover.

**Cost.** A stop waits up to 3 s for those files.

**Tests.** `a_write_that_hangs_holds_nobody_up_and_is_not_reported_as_done`, and the case `marker-stalls-all`.
