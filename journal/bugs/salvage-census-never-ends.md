---
status: fixed
---
# A salvage with an old disk never ended its census

**Found by** a model testing the operator's tools.

**How it showed.** With `--replicas 1` and one directory from a few restarts ago, `force` was done, but the root waited for that home for ever, and every backup failed.

**Cause.** The home elected a leader in a lower term than the salvaged view knew of. The root took it for a deposed one, and dropped its answer.

**Fix.** In a salvage, such a leader takes the known term and stands again.

**Cost.** One election.

**Tests.** `a_home_that_is_led_from_an_old_disk_answers_the_census`, in the simulator.
