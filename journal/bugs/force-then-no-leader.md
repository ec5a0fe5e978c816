---
status: fixed
---
# force-then-no-leader: `force` forced the root on, and then said that it had no leader

**Found by** a model repeating the tests on a crowded machine, once in 30 runs.

**Cause.** Before it turned to the homes, `force` took one survey. If the new root was holding an election just then, it gave up. Stalling the salvage's nodes in turn gave the same words in two runs of six.

**Fix.** Once it has forced the root on, each survey waits up to 15 s for one that shows the root's leader.

**Test.** The case `force-then-no-leader`. Without the fix it fails only if a try meets the election.
