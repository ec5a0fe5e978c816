---
status: fixed
---
# mirrors-use-up-mappings: many open sections took all of a process's mappings (fixed)

**Found by.** A model testing the C++ clients. Release 0.2.0 did not have it.

**How it showed.** With 625 threads that had each followed `->` to 60 scattered pages, the program could start no further thread.

**Cause.** Each stretch of open pages in a mirror takes two mappings. A section's first 64 were exempt from [the limit](open-mirror-counts-as-memory.md), and nothing bounded their sum.

**Fix.** The exemption ends at 12,288 stretches in all.

**Cost.** Beyond that, small sections join their stretches as wide ones do, and pay for the gaps.

**Test.** `cpp::many_open_sections_leave_the_program_mappings`.
