---
status: fixed
---
# fetched-ahead-across-timelines: a cache kept a line whose change it had been told of

**Found by** the simulator's oracle, in seed 10 of `--rot`, once other changes had shifted that seed's run. It came with [timelines](../decisions/timelines.md), so no release has it.

**How it showed.** After most of the root had restarted, a program's cache held a line over a span in which it had changed. A writing try could have read the old bytes.

**Cause.** A cache passes over the changes of pages that its filter does not list, so whoever asks for lines lists their page first. A try of the earlier timeline listed it in that timeline's cache, and asked its coordinator to fetch ahead.
That request carries no timeline. So the answer went into the new cache, which then ignored the line's changes.

**Fix.** The coordinator lists the page, in the cache that gets the answer, as it sends the request.

**Test.** `notices_are_heeded_for_what_a_try_of_an_earlier_timeline_has_fetched_ahead`.
