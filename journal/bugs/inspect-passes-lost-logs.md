---
status: fixed
---
# `inspect` called a directory with no logs sound

**Found by** a model testing the nodes' directories (`inspect-passes-lost-logs`).

**How it showed.** With only the notes and the name files left, `inspect` printed "sound" and "0 segments", and exited 0.

**Cause.** It asked whether every group was whole, which is true of no groups.

**Fix.** A start makes a segment as soon as it has claimed a directory, so a claimed one without any is damaged. It costs nothing.

**Test.** The case `inspect-passes-lost-logs`.
