---
status: open
kind: slow
summary: A leader that runs for a part of every 100 ms, as under a CPU quota, can keep its homes, and `status` says `HEALTHY`. Commits slow down in proportion.
workaround: Give nodes whole cores, or stop that node.
tests: [`throttled-leader-keeps-homes`](../../testing/cases/cases/throttled-leader-keeps-homes.py)
---
# throttled-leader-keeps-homes: a leader that runs for 10 ms of every 100 is not found slow (open)

**Found by** a model checking a record of clients against the promises. 0.2.0 has it too.

**How it shows.** One node is stopped for 90 ms and continued for 10, again and again. After 30 s it still leads, 440 commits a second have become 37, and `status` says `HEALTHY`. Nothing is lost or wrong.
With a period of 80 or 170 ms it hands over in under 2 s. Linux's CPU quotas have a period of 100 ms by default, but only signals were tried.

**Cause,** by reading. A node finds itself late by its own probes, which leave every 100 ms. One that falls due in a stall leaves as the node wakes, and is answered within that slice. Its peers see trips of up to 90 ms, and accuse it only above 100.

**Why it is open.** No fix was tried. One could count a probe's trip from when it was due. That changes what every busy node measures, so it needs the tests of overload run and read anew.

**Test.** The case `throttled-leader-keeps-homes`. It is expected to fail.
