---
status: fixed
---
# One open snapshot made each hand-over take a minute

**Found by** a model testing keys and the operator's orders (`viewer-holds-up-restart`).

**How it showed.** Beside one snapshot, `restart` of five idle nodes took 124 s instead of 9.

**Cause.** A leader waits up to a minute for a successor that is older than every reader. Each leader began that minute afresh, for the same reader.

**Fix.** A reader is waited for only until it is a minute old. A shorter wait was rejected: readers of up to a minute outlast a restart today, and would have failed.

**Cost.** A reader of over a minute may lose at the next hand-over that is ordered, and not a minute later.

**Tests.** `a_reader_that_stays_holds_up_a_whole_restart_for_a_minute_at_most_and_the_next_not_at_all`, in the simulator.
