---
status: fixed
---
# early-record-bars-old-builds: a field that no data had shut old builds out

**Found by.** A model that tested the fix of [new-build-starts-first](new-build-starts-first.md). No release had it.

**How it showed.** A live root had `cost` in some spare bytes. Another build, with `price` there, called `record_layout` for a root that was not set. Every old build that started afterwards was refused.

**Cause.** That record was kept among the copies of layouts that data has had, with no check, and old builds compare those with each other.

**Fix.** It has a place of its own, which no comparison sees. A new root takes its fields only if no other root gives those bytes another meaning. So the later build is the one that is refused.

**Test.** `a_field_that_no_root_has_taken_bars_no_old_build`, in [new_fields.rs](../../crates/holdfast/tests/new_fields.rs).

**What the fix broke.** A model that tested it had two builds record fields that filled all the spare bytes, before the old build made the root. That layout had no `Spare`, so no copy of it was kept, and all three builds were refused. A layout that has taken recorded fields is now always kept. The test is `early_records_that_fill_the_spare_bytes_bar_no_build`.
A program of 0.4.0 still compares its own new fields with these records, and is refused if they contradict. A rebuild ends that.
