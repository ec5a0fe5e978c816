---
status: open
kind: crashes
summary: Plain sections on several threads that print with `std::setw` can end the program.
workaround: Format into a local stream.
tests: [`setw-ends-section`](../../testing/cases/cases/setw-ends-section.py)
---
# setw-ends-section: a stream's width is read twice (open)

**Found by.** A model, in its check of Holdfast as a solver team would use it at release 0.4.0.

**How it shows.** Plain sections on several threads that print with `std::setw` can end the program.

**Cause.** `insert_bytes` reads the width twice, and another thread zeroes it in between.

**Why it is open.** No fix has been tried yet. One to try: read it once.
