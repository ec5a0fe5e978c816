---
status: open
kind: crashes
summary: A removal from an ordered map can get `HF_NO_SPACE` while the nodes are full.
workaround: Free something else first.
tests: [`removal-in-full-home`](../../testing/cases/cases/removal-in-full-home.py)
---
# removal-in-full-home: a removal writes new pages (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A removal from an ordered map can get `HF_NO_SPACE` while the nodes are full.

**Cause.** Reshaping the tree writes pages that were blank, and a full home refuses new pages even from a try that frees more.

**Why it is open.** No fix has been tried yet. One to try: retry such a removal without reshaping.
