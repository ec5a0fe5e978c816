# large-batch-unhedged: a batch of 512 KiB or more waits for its link alone (open)

**Found by.** The model that built [the hedged connections](lost-packets.md#what-is-left).

**How it shows.** While a lossy link stands still, its hedges carry small messages, but not one of 600 KiB.

**Cause.** An excerpt holds whole frames. A batch of 512 KiB or more is written in pieces, so it is not kept for the hedges.

**Why it is open.** No fix was tried.

**Test.** `hedges_carry_a_large_message` in the transport is expected to fail.
