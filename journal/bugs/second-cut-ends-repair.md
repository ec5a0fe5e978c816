---
status: open
kind: wrong
summary: `force` can zero damaged pages that another disk has, if that disk's log is shorter and its link is cut twice while it lends them. The cluster's own directories are unchanged.
workaround: Begin a new salvage, and wait until `status` shows no damage.
tests: [`second-cut-ends-repair`](../../testing/cases/cases/second-cut-ends-repair.py)
---
# second-cut-ends-repair: two short cuts end a salvage's repair (open)

**Found by** a model reading the fixes of [cut-ends-repair](cut-ends-repair.md). It showed before them too.

**How it shows.** The lender is whole but a few entries behind. Its link is cut twice for 3 s in mid-fetch. `force` gives up pages that it has, in two runs of three. A new salvage can still get them.

**Cause.** By reading, only a link's first cut lets a fetch that begins anew count as progress.

**Tried.** Letting every cut do so made `force` wait for ever beside a dead node. Not yet tried: let such progress put off the end of the wait, but not the refusal.

**Test.** The case `second-cut-ends-repair`. It is expected to fail.
