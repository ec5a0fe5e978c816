---
status: open
kind: wrong
summary: A folder of `up` that `rsync` copies over its own copy lacks commits, if they were stopped in the same second on different machines, or in different containers. The original is whole.
workaround: Give `rsync` `--checksum`, or copy into an empty folder.
tests: [`stopped-together-apart`](../../testing/cases/cases/stopped-together-apart.py)
---
# stopped-together-rsync-skips: `rsync` skipped the logs of two folders that had stopped together (open across machines)

**Found by** a model reading the fix of [two-pass-rsync-loses](two-pass-rsync-loses.md), which made a coincidence the rule.

**How it showed.** A folder of `up` and its copy run at once, and are stopped together. One is copied over the other by `rsync -a --delete`. The result is healthy, and lacks confirmed commits.

**Cause.** Both gave their files the second of the stop, and the names and sizes are the same.

**Fix.** The folders of one cluster take turns at that, a second apart. **Cost.** Each that stops with others takes a second more.

**What is open.** The turns hold within one network namespace. A random time would hold anywhere, but `rsync -u` and the cleaners of scratch folders trust times. A digest of the nodes' files, checked at a copy's start, would also do. It was not built: it must read all the logs at each stop, and must not refuse a folder that 0.2.0 or a hand has changed since.

**Tests.** The cases `stopped-together`, and `stopped-together-apart`, which is expected to fail.
