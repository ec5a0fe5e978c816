---
status: fixed
---
# odd-points-hold-up-restore: odd files named like points held a restore up

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** A pipe named `point-9` made `restore` wait with no word. A file named `point-007` made it look for `point-7`.

**Cause.** Any name that parsed was taken for a point, and opened.

**Fix.** Only the exact name counts, and only a plain file is opened. There is no cost.

**Tests.** `odd_files_that_look_like_points_hold_nothing_up`.
