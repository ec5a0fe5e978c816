# force-meets-handover: `force` refused to force a home on while the root changed leaders

**Found by** a model repeating the commands' tests, where `force::a_lost_home_*` failed now and then.

**How it showed.** "The root has no leader, and no home can go on without it", in a salvage whose root had all its disks. Nothing was changed, and a second `force` worked.

**Cause.** `force` looks twice, 2 s apart, and refused if the root had no leader at the second look. The root is handed back to its usual leader some seconds after a start.

**Fix.** The second look waits up to 15 s for the root, unless the root itself is to be forced on.

**Cost.** With `--homes` beside a root that is lost, that refusal comes 15 s later.

**Test.** The case `force-meets-handover`, which cuts the root's nodes off between the looks.
