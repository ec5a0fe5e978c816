---
status: fixed
---
# audit-strangers-false-alarm: the audit's stranger failed on busy cores

**How it showed.** `testing/audit/audit.py strangers` failed in two runs of two on four busy cores. Once the stranger had heard no connection begin, and once it said that nodes kept two of its replays open.

**Found by.** A model that tested the core, on real processes.

**Cause.** The test was wrong. It restarted a program a second after it started the stranger, which might not listen yet. And its capture probably dropped frames, so that it replayed only part of a greeting.
A node waits 15 s for the rest, and so did the stranger. On an idle cluster, nodes hung up on whole replays within 0.01 s.

**Fix.** The scenario waits until the stranger listens, and the capture has a buffer of 256 MiB. What it demands is unchanged.

**Test.** That scenario, which is not in `make test`. There is no cost.
