---
status: open
kind: crashes
summary: A section whose `plain::snapshot_read` keeps losing retries for ever. It takes a writer that rewrites more during one read than the homes keep old versions of.
workaround: Make the snapshot read before the section.
tests: [`snapshot-read-starves`](../../testing/cases/cases/snapshot-read-starves.py)
---
# snapshot-read-starves: an inner snapshot read starts from nothing (open)

**Found by.** A model, in its check of C++ and Python at release 0.4.0.

**How it shows.** A section whose `plain::snapshot_read` keeps losing retries for ever. It takes a writer that rewrites more during one read than the homes keep old versions of.

**Cause.** The inner section is ended when it loses, and the outer one's next try begins a new one. So it is always at its first try, and never fetches ahead or claims.

**Why it is open.** No fix has been tried yet. One to try: keep the inner section that has lost, and use its next try.
