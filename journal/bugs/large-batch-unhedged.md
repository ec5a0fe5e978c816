---
status: open
kind: slow
summary: Under heavy packet loss, a message of 512 KiB or more waits out each stall of its link, since no hedged connection carries it.
workaround: Keep tries small, or mend the link.
tests: [`hedges_carry_a_large_message`](../../crates/io/transport/src/tests/faults.rs)
---
# large-batch-unhedged: a batch of 512 KiB or more waits for its link alone (open)

**Found by.** The model that built [the hedged connections](../decisions/lost-packets.md#what-is-left).

**How it shows.** While a lossy link stands still, its hedges carry small messages, but not one of 600 KiB.

**Cause.** An excerpt holds whole frames. A batch of 512 KiB or more is written in pieces, so it is not kept for the hedges.

**Why it is open.** No fix was tried.

**Test.** `hedges_carry_a_large_message` in the transport is expected to fail.
