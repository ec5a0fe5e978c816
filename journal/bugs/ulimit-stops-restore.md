---
status: open
kind: crashes
summary: A restore from a folder fails if the nodes run under `ulimit -v` of about 1.5 GB.
workaround: Set `MALLOC_ARENA_MAX=1` for the nodes, or restore from a file.
tests: [`ulimit-stops-restore`](../../testing/cases/cases/ulimit-stops-restore.py)
---
# ulimit-stops-restore: a worker reserves 64 MiB of addresses for each thread (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** A restore from a folder fails if the nodes run under `ulimit -v` of about 1.5 GB.

**Cause.** glibc reserves an arena for each of the worker's threads.

**Why it is open.** No fix has been tried yet. One to try: limit its arenas to one.
