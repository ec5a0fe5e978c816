# reader-loses-at-hand-over: a read-only try can lose when a home changes its leader (open)

**How it shows.** A read-only try gets `HF_CONFLICT` for a page that was written since it began, if the page's home has changed its leader meanwhile, even by plan.

**Cause.** Old versions live only in the leader's memory.

**Why it is open.** No fix has been tried in this round.

**Test.** `open::a_reader_outlasts_a_change_of_leader`. It is expected to fail.
