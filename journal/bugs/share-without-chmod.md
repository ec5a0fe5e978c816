---
status: fixed
---
# share-without-chmod: no backup into a share that refuses `chmod`

**Found by** a model that tried public reports on 0.4.0.

**How it showed.** `backup --to` failed with a bare "Operation not permitted", and left a subfolder each time.

**Cause.** A failure to set a mode was fatal.

**Fix.** Files are created with their modes, and a later change of mode or owner may fail. Such a share decides by itself who may read it.

**Tests.** The case `share-without-chmod`.
