---
status: limit
kind: overload
summary: Sections take over 2 s if the threads together have more under way than the machines carry in that time.
workaround: Use fewer threads, or a short timeout.
tests: [`threads_that_offer_more_than_the_links_carry_keep_the_bound`](../../testing/sim/tests/suite/overload.rs)
---
# overload: sections take over 2 s when more is under way than the machines carry (a limit)

**How it shows.** With 5,760 threads and 72 nodes on 5 cores, the mean section took 0.6 s, and the slowest under a fault 3.7 s. See [overload.md](../decisions/overload.md).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T18.

**Cause.** Only a section's timeout sheds load, and that is 10 s by default.

**What was ours** was that such a load also lowered the rate, down to nothing. [That is cured](../decisions/congestion.md).

**Why the rest is a limit.** No design can commit them in time. In the test, 1,000 threads write a kilobyte each, and their leaders can send 200 KB a second to two followers. That takes 5 s in any order.
One could refuse a section once it would take over 2 s. But a refusal is an error, and the section has then not been done within the bound either. It would also turn every long failover into errors. A program that prefers that sets a timeout of 2 s, and is then [refused early](../decisions/overload.md#turning-arrivals-away).

**Test.** `overload::threads_that_offer_more_than_the_links_carry_keep_the_bound`. It is expected to fail.
