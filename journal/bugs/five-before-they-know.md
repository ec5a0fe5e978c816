---
status: fixed
---
# Two old disks and a sleeper were the former three in full

**How it showed.** By the model: a root grows from three to five while one member sleeps. The other two come back with disks from before, and the three recover without the newcomers.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L7.

**Cause and fix.** The same as [former-three](former-three.md) if the old disks know the newcomers as nodes, and as [added-three](added-three.md) if they do not. [What is left](machines-from-before-a-growth.md) takes whole machines from before the growth.

**Test.** `absentees::two_old_disks_and_one_that_slept_through_a_growth_wait_for_the_newcomers`, which fails if the root asks only its members.

**Cost.** That of the two.
