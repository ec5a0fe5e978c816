---
status: open
kind: slow
summary: With cells, a commit that is waiting for its stamp when the root fails over holds locks until it is settled, and runs again.
workaround: Retry, as `hf_run` does.
tests: [`one_whose_stamp_comes_after_a_slow_failover_commits`](../../testing/sim/tests/suite/trailing.rs)
---
# late-stamp-costs-try: with cells, a failover of the root costs the commits that wait for it a try (open)

**Found by.** The design of [trailing prepares](../decisions/stamps-in-cells.md#one-prepare-trails).

**How it shows.** A commit with no rival holds its locks for 0.4 s, gets `HF_CONFLICT`, and runs again.

**Cause.** All but one of its prepares go ahead of its stamp. If the stamp is late, the homes settle the try for want of the last vote.

**Why it is open.** A longer wait would hold the locks longer. No fix was tried.

**Test.** `one_whose_stamp_comes_after_a_slow_failover_commits` is expected to fail.
