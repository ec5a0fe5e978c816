---
status: open
kind: slow
summary: Where the other nodes wait for their cores too, a leader that runs for 10 ms of every 100 may keep its homes for over 30 s, and slows the sections there meanwhile.
workaround: Give each node a core of its own, or lift that node's CPU quota.
tests: [`throttled-among-crowded`](../../testing/cases/cases/throttled-among-crowded.py)
---
# throttled-among-crowded: a throttled leader keeps its homes while its peers wait for cores (open)

**Found by** repeating the case [`throttled-leader-keeps-homes`](throttled-leader-keeps-homes.md).

**How it shows.** On six cores that a dozen other clusters shared, the leader still led after 30 s in 5 runs of 24. With the cores to itself, beside six busy loops of the lowest priority, the case ended within 4 s in 20 runs of 20. Nothing is lost.

**Cause,** by reading. A trip counts against a node only if it takes four times as long as its peers', and theirs count as at least eight times the gap between their median and their quickest. A gap of 3 ms therefore hides a stall of 90.

**Why it is open.** That allowance is what keeps [overload](../../crates/core/peers/peers.md#who-is-to-blame) from moving homes in a circle.

**Tests.** The first case now runs alone, with the same load and bound. `throttled-among-crowded` runs it among the other cases, where it may fail.
