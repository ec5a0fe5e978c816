---
status: open
kind: crashes
summary: In a space whose free memory lies in small stretches, a large load gets `HF_NO_SPACE` though there is room.
workaround: Load in parts.
tests: [`load-runs-out-of-arenas`](../../testing/cases/cases/load-runs-out-of-arenas.py)
---
# load-runs-out-of-arenas: a load's record holds 2,036 arenas (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** In a space whose free memory lies in small stretches, a large load gets `HF_NO_SPACE` though there is room.

**Cause.** The record has room for 2,036 arenas, and a full list is reported as no room.

**Why it is open.** No fix has been tried yet. One to try: chain a further record.
