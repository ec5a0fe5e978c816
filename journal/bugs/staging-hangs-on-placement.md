---
status: fixed
---
# staging-hangs-on-placement: a test of salvage failed before its fault

**How it showed.** In one full run, `a_root_that_is_forced_on_from_empty_disks_finds_the_homes_on_added_nodes` failed at the check of its own staging. The cluster was healthy.

**Found by.** A run of `make test`.

**Cause.** The test was wrong. It needs a replica of each home on an added node, and took that for granted after a `replace`. But the homes first move to the nodes that are up, and are evened out later.
Here one home's move took 1.5 s longer, so the root moved the other home wholly. That is just as even, and nothing promises either placement.

**Fix.** A cluster with that placement is discarded before the fault, and another is staged, at most forty times. Any other failure still ends the test, and the fault and what must follow it run once, unchanged.

**Test.** That one. There is no cost.
