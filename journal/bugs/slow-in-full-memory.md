---
status: fixed
---
# slow-in-full-memory: sections took seconds while a returning node took its copies (open)

**How it shows.** In chaos's `full-memory`, a node is away while about 400 MiB are overwritten, and then takes a copy of each of its homes. Twice, sections took over 2 s then. No answer was wrong.

**Found by.** [Runs of `holdfast chaos`](../../bench/results/checks/2027-01-06-last.json).

**Cause.** In seed 1880151, 21 sections took up to 4.1 s. A second chaos ran on other cores and the same disk, and was in the same fault. The cores of both fell idle in the same seven seconds, and the nodes' slowest flushes took 0.33 to 0.43 s.
So that was most likely [a disk that stalls for all nodes](erratic-disks.md), under both runs' copies.

In an earlier run 127 sections took up to 7.6 s, on cores that other tests shared. The node had been away for long enough to be rebuilt, and its replicas were moved back while it still lacked three copies. That run was not traced.

A whole plain run with no second chaos beside it passed, and so did one of that fault and the next two.

**Test.** That of erratic-disks. [Staged on sound disks](../runs/restaged.md), the copies keep the bound unless they fill the links.
