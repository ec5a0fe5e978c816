---
status: open
kind: crashes
summary: After all nodes go back to snapshots beside an idle program, the homes keep no old versions. Read-only tries then lose to any writer.
workaround: Restart the programs when you go back.
tests: [`go-back-stale-horizon`](../../testing/cases/cases/go-back-stale-horizon.py)
---
# go-back-stale-horizon: a horizon of the lost past (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** After all nodes go back to snapshots beside an idle program, the homes keep no old versions. Read-only tries then lose to any writer.

**Cause.** The program's beats still report how far the lost past had got, and a home's horizon never falls.

**Why it is open.** No fix has been tried yet. One to try: reset it with the timeline, and cap each beat's horizon at the root's latest stamp.
