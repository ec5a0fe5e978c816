---
status: fixed
---
# walk-aborts: a walk that outgrew its process's memory aborted it

**How it showed.** With 150 MiB of addresses to spare, a walk of a queue of 100 MB aborted the process. So did `pop_many`, a hash map's walk and an ordered map's `destroy`.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** The results grew as ordinary vectors. `destroy` gathered every entry too, though it needs none.

**Fix.** Walks, ranges, scans, `pop_many` and the list of claims grow through one function, which makes sure of the memory and of 16 MiB beside it, and otherwise fails as `Invalid`. A walk fetches 4 MiB at a time, and `destroy` keeps only the blocks' addresses.

**Test.** [`walk-aborts`](../../testing/cases/cases/walk-aborts.py).

**Cost.** One `mmap` each time that a result of over 1 MiB doubles.
