---
status: fixed
---
# go-back-stale-horizon: a horizon of the lost past

**Found by.** A model, in its check of the library at release 0.4.0.

**How it showed.** After all nodes went back to snapshots beside an idle program, the homes kept no old versions. 20 of 20 read-only tries of a new program lost to one write.

**Cause.** The program's beats still reported how far the lost past had got, and a home's horizon never falls. The root capped only the horizons of read-only keys.

**The fix.** A program forgets its horizon when it enters a timeline. The root caps every beat's at its latest stamp, since a beat names no timeline and the first ones come before the program knows.

**Test.** `a_program_that_stays_attached_keeps_no_later_reader_from_its_old_versions`.

**Cost.** None.
