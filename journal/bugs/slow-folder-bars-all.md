---
status: fixed
---
# slow-folder-bars-all: a slow folder barred every node

**Found by** two models, which tested the operator's tools and the public reports of 0.4.0 from outside.

**How it showed.** On a file server that took 8 Mbit/s, `backup --to` barred each node for standing still, failed, and blamed paths and rights.

**Cause.** A job reported what it had fetched, and nothing while it flushed 32 MiB.

**Fix.** A job reports what it has written, and flushes in steps that take about 2 s, from 256 KiB to 32 MiB. A node is barred only while another is free or moving. If none moves for five minutes, the backup says that the folder hangs.
The advice on paths and rights comes only with an error of that kind. When a node gives up, the command first looks for a group without a majority, and names that, where it used to try each node for a minute.
The cost is four more flushes for each large part, and five minutes in place of 90 s before a hung folder fails.

**Tests.** The case `slow-folder-bars-all`; `a_standstill_of_all_nodes_bars_none_and_lifts_the_limit_on_writes_until_one_moves` and its neighbours; `steps_grow_on_a_quick_disk_and_stay_short_on_a_slow_one`.
