---
status: open
kind: crashes
summary: A recent section that takes over an older moment can get `HF_CONFLICT` at its first read, though a read-only try should not lose to writers.
workaround: Use `hf_finish` or `run`, which retry.
tests: [`recent-loses-to-writer`](../../testing/cases/cases/recent-loses-to-writer.py)
---
# recent-loses-to-writer: nobody holds the shared moment (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A recent section that takes over an older moment can get `HF_CONFLICT` at its first read, though a read-only try should not lose to writers.

**Cause.** No open reader holds the shared moment, so the homes drop its versions.

**Why it is open.** No fix has been tried yet. One to try: take a new moment inside a read that is the try's first.
