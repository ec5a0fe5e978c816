---
status: fixed
---
# open-mirror-counts-as-memory: the mirror of an open section counted in full

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `a_wide_section_takes_no_addresses_and_no_signal_from_its_process` in `typed.cpp`. What follows tells of 0.3.0.

**Fixed up to 8,192 separate stretches of pages in a process. Open beyond.**

**Found by.** Reading [the fix](mirror-counts-as-memory.md) that left it.

**How it showed.** While a writing section that had used `->` was open, `mlockall(MCL_CURRENT)` would fill its mirror, which is as long as the space. `ulimit -d` and `vm.overcommit_memory=2` counted all of it.

**Cause.** The whole mirror was writable.

**Fix.** Only the pages that hold copies are (`reservation.hpp`). If the system refuses one, its copy goes to the heap, so `->` has no new way to fail.

**Cost.** That of [ptr-reads-outside](ptr-reads-outside.md), which has the same fix.

**Why the rest is open.** Each stretch takes two mappings, and a process gets about 65,000. So beyond 8,192, a new page is joined to the nearest stretch, and the gap counts too. A section's first 64 stretches are exempt, [up to a total](mirrors-use-up-mappings.md): a model reading the fix found that small sections beside a wide one took 33 ms instead of 3.
Putting those pages on the heap instead would [refuse wholes](ptr-whole-refused.md) in wide sections that work today. That is done only under a `ulimit -d` that has no room for the gaps.

**Test.** `cpp::an_open_section_counts_only_for_what_it_touches`. The rest: `a_very_wide_section_counts_only_for_what_it_touches`, expected to fail.
