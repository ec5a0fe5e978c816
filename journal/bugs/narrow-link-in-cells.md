---
status: fixed
---
# narrow-link-in-cells: with cells, a large section on a narrow link changed its gateway in every try

**How it showed.** With cells, a section that took a second or more to send seldom committed. Nothing of a failed try appeared.

**Found by.** The review of `b30b8ef7`, as the case `narrow-link-in-cells`.

**Cause.** The link's heartbeats queued behind the data, so the program took its gateway for silent, and sent the barriers another way.

**Fix.** That of [fenced-by-own-write](fenced-by-own-write.md). The pieces travel as envelopes, and their receipts come from the home's node. So the gateway hears a message batch with each piece, and no link on the way fills up.

**Test.** `starved::a_large_section_commits_over_a_narrow_link_into_the_cells`.

**Cost.** As there.
