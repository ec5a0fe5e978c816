---
status: fixed
---
# half-blind-write: a small section lost 18,000 tries

**How it showed.** With no fault, six programs kept reading the second line of a record. A section that read only the first line, and wrote both, never committed.

**Found by.** The review of `b30b8ef7`, as the case `half-blind-write`.

**Cause.** A refusal names the first line of the write that lost. The section had read that line, so it saw no blind write, and never claimed the second, which the readers had locked.

**Fix.** A loss on a written line makes the next try claim its blind writes if any written line of that page was not read.

**Test.** `starved::a_section_that_writes_more_of_a_record_than_it_has_read_gets_past_its_readers`. Without the fix it has lost 1,477 tries after 2 s.

**Cost.** Such a retry takes one more round trip, for the claims, also when it had lost on the line that it read.
