# late-machine-failover: beside a late machine, a failover takes up to 3 s (open)

**How it shows.** Of three machines, one sends everything 120 ms late, and the leader's machine dies. Nothing commits for 2.2 to 3 s.

**Cause.** The late machine lengthens every timeout, and the two that are left stand too close together, and split the vote.

**Why it is open.** No fix has been tried yet. It changes the timing of every election.

**Test.** `limping::of_three_machines_one_is_late_and_the_leaders_machine_dies`. It is expected to fail.
