---
status: fixed
---
# second-cut-ends-repair: two short cuts ended a salvage's repair

**Found by** a model reading the fixes of [cut-ends-repair](cut-ends-repair.md). It showed before them too.

**How it shows.** The lender is whole but a few entries behind. Its link is cut twice for 3 s in mid-fetch. `force` gives up pages that it has, in two runs of three. A new salvage can still get them.

**Cause.** By reading, only a link's first cut lets a fetch that begins anew count as progress.

**Tried.** Letting every cut do so made `force` wait for ever beside a dead node.

**Fix.** `force` no longer infers the end of a repair from a lack of progress. It asks each damaged replica whether every node that holds some of the group has answered that it cannot supply the rest. See [commands-act-on-facts](../decisions/commands-act-on-facts.md#force).

**Tests.** The cases `second-cut-ends-repair` and `force-on-earlier-disks`, and in the simulator `a_search_is_exhausted_only_once_all_lenders_together_have_nothing_more`, which fails if a disturbed pass counts.
