# A leader that differs answers wrongly

**How it showed.** By reading, and in the cases `rotten-memory` and `disputed-reads`.

**Cause.** Nothing checked a page in memory, and a dispute stopped nothing.

**Fix.** See [rotten-memory](bug-rotten-memory.md) and [disputed-reads](bug-disputed-reads.md). **A part is open.** Bytes that are wrong before their checksum is made, through a bug or a flipped bit in a prepared write, are served until the comparison reaches them. A restart of all replicas forgets a dispute until then, too, and so does a prepared try that writes all the bytes that differ. To know sooner, each read would have to ask a majority, which is another design. Outcomes are still not compared.

**Test.** Expected to fail: `a_leader_that_differs_answers_rightly_before_it_is_compared`.

**Cost.** As there.
