---
status: fixed
---
# early-copy-keeps-ports: a copy of a new folder of `up` was now and then refused beside its original

**Found by** two tests of copies, which failed now and then in full runs of CI.

**How it showed.** `up` in the copy said that the cluster's nodes were "already running from another folder".

**Cause.** A copy gets its own ports only if no program of 0.2.0 can attach to it ([up-keeps-its-ports](up-keeps-its-ports.md)). `up` noted that from the level in the first healthy `status`. A new cluster requires the newest level from its founding, but writes at it only once every node has noted that. On a busy machine it was healthy first.

**Fix.** `up` makes the note when it creates the cluster. It costs nothing.

**Test.** `a_copy_gets_its_own_ports_however_soon_its_original_was_stopped`.
