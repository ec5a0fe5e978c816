---
status: fixed
---
# narrow-restore-deposes: on narrow links a restore kept deposing leaders, and hardly got on

**Found by** the model that fixed [backup-stalls-cells](backup-stalls-cells.md), by reasoning.

**How it showed.** With every machine at 8 Mbit/s, 8 MiB were not restored after 300 s, and each group had passed term 70.

**Cause.** A section was a whole record of the file, 1 MiB. Its leader's heartbeats waited behind the two copies for the followers.

**Fix.** Records are cut to the window, which starts at 16 KiB. Steps count as too slow only beside the quickest, so a long way does not shrink them.

The same restore now takes 19 s. So does a proportionate one at 3, 20 and 50 Mbit/s, within 24 s. Terms still rose three to nine times in each run. In the one whose logs were read, all were hand-overs by a node that answered late, or back to it.

**Cost.** A few more round trips at the start.

**Tests.** The case `narrow-restore-deposes`, and `a_narrow_link_never_gets_a_whole_mebibyte_at_once`.
