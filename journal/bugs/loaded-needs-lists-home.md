---
status: open
kind: crashes
summary: While the home of the list of loads has no majority, a process's first use of any collection that a load has made gets `HF_UNAVAILABLE`, wherever the collection lies.
workaround: Use each loaded collection once when the program starts.
tests: [`loaded-needs-lists-home`](../../testing/cases/cases/loaded-needs-lists-home.py)
---
# loaded-needs-lists-home: a loaded collection's first use needs the home of the list of loads (open)

**Found by.** A model, which tested the fixes of loads. 0.4.0 does not have it.

**Cause.** The fix of [later-handle-sees-load](later-handle-sees-load.md) reads that list to learn whether the collection is published.

**Why it stays.** Without that read, a section can see part of a load. A cure would keep the time of publication at the collection's own home.
