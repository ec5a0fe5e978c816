---
status: fixed
---
# read-only-prefetch-aborts: a read-only prefetch of 3 MB took 1.7 GB, and aborted the process

**How it showed.** A read-only section prefetched 400,000 scattered words. Under `ulimit -v` of 1.2 GB the process aborted.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** A read-only try pins a whole page for each range, but the check of memory was asked about the ranges' own bytes.

**Fix.** That of [wide-prefetch-wraps](wide-prefetch-wraps.md): it counts pages, and fetches only the lines if the pages would pass 128 MiB.

**Test.** [`read-only-prefetch-aborts`](../../testing/cases/cases/read-only-prefetch-aborts.py).

**Cost.** So wide a prefetch no longer fills the cache.
