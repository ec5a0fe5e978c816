---
status: open
kind: crashes
summary: A new build that uses spare bytes fails if it starts on an empty space, and an old build then makes the root.
workaround: Call `record_layout` in the section that opens the root.
tests: [`new-build-starts-first`](../../testing/cases/cases/new-build-starts-first.py)
---
# new-build-starts-first: `record_layout` does nothing on an empty space (open)

**Found by.** A model, in its check of Holdfast as a solver team would use it at release 0.4.0.

**How it shows.** A new build that uses spare bytes fails if it starts on an empty space, and an old build then makes the root.

**Cause.** `root_record_layout` does nothing for an unset root, and `require_recorded` later refuses.

**Why it is open.** No fix has been tried yet. One to try: let the opening record the layout.
