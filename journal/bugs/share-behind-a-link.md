---
status: open
kind: crashes
summary: `backup --to` fails if the path has a link that only the command's machine has.
workaround: Give a path without links.
tests: [`share-behind-a-link`](../../testing/cases/cases/share-behind-a-link.py)
---
# share-behind-a-link: the folder's path is resolved (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `backup --to` fails if the path has a link that only the command's machine has.

**Cause.** `take` sends the nodes the resolved path.

**Why it is open.** No fix has been tried yet. One to try: send the path as it was given.
