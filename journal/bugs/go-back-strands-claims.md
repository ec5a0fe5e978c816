---
status: open
kind: crashes
summary: After all nodes go back to snapshots, a job or a lock that a program held then stays held for as long as that program stays attached.
workaround: Restart the programs when you go back.
tests: [`go-back-strands-claims`](../../testing/cases/cases/go-back-strands-claims.py)
---
# go-back-strands-claims: a claim of the lost past has a live holder (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** After all nodes go back to snapshots, a job or a lock that a program held then stays held for as long as that program stays attached.

**Cause.** A claim lapses only with its epoch, and the program keeps its epoch in the new timeline.

**Why it is open.** No fix has been tried yet. One to try: let a program whose last commit is gone take a new epoch.
