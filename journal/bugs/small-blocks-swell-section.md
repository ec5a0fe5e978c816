---
status: open
kind: crashes
summary: A plain section that makes many small local blocks takes about forty times their memory. A copy of 100,000 shipments takes 1,920 MiB, against 50 outside a section.
workaround: Reserve local containers first, or copy in parts.
tests: [`small-blocks-swell-section`](../../testing/cases/cases/small-blocks-swell-section.py)
---
# small-blocks-swell-section: a record for each page, between the program's blocks (open)

**Found by.** A model, in its check of Holdfast as a solver team would use it at release 0.4.0.

**How it shows.** A plain section that makes many small local blocks takes about forty times their memory. A copy of 100,000 shipments takes 1,920 MiB, against 50 outside a section.

**Cause.** `WrittenPages::add` takes its record of 9.7 KB from the program's own heap. The next small block then lies on a new page, which needs a new record.

**Why it is open.** No fix has been tried yet. One to try: take the records from slabs of their own.
