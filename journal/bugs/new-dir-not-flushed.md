---
status: fixed
---
# new-dir-not-flushed: the name of a new `--dir` was never flushed

**Found by** a model checking a record of clients against the promises, on a disk that keeps only what was flushed.

**How it showed.** After a power loss the folder of `run` or `up` was gone, and the next start was empty. Journalling file systems probably hide it.

**Cause.** Both made the folder, and `run` the upper levels of `--disks`, without flushing the parents.

**Fix.** They make them as a node makes its directory.

**Test.** The case new-dir-not-flushed.
