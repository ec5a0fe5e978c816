---
status: fixed
---
# force-meets-handover: `force` refused to force a home on while the root changed leaders

**Found by** a model repeating the commands' tests, where `force::a_lost_home_*` failed now and then.

**How it showed.** "The root has no leader, and no home can go on without it", in a salvage whose root had all its disks. Nothing was changed, and a second `force` worked.

**Cause.** `force` looks twice, 2 s apart, and refused if the root had no leader at the second look. The root is handed back to its usual leader some seconds after a start.

**Fix.** The second look waits up to 15 s for the root, unless the root itself is to be forced on. If it had to wait, `force` gives the homes their time again, and looks once more.

**A first fix** acted on the first look that showed the root. Another model cut the nodes apart for 10 s during a repair, which then seemed to have ended, and the backup had 40 of 128 MiB zeroed that other disks had. The root's return now also starts the wait for repairs afresh.

**Cost.** With `--homes` beside a root that is lost, that refusal comes 15 s later.

**Tests.** The cases `force-meets-handover`, which cuts the root's nodes off between the looks, and `force-after-cut-zeroes-pages`.
