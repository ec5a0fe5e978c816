---
status: fixed
---
# restart-forgets-fast-disk: one restart could make a cluster with cold pages refuse new ones

**How it showed.** Three nodes held four times what fits warm. One was restarted under load, and measured its disk as slow. Every home then refused new pages, and one replica never caught up.

**Cause.** The verdict on the disk was lost with the process. A slow one cut the node's limit to a fifth, far below the data that it held. A start is also the worst time to measure, since the node is then busiest.

**Fix.** A node whose replicas hold more than a slow one would have taken counts as fast, and does not measure.

**Test.** `tiers::a_node_that_restarts_with_more_data_than_memory_keeps_its_room_on_a_slow_disk`, in the simulator's suite.

**Cost.** A node with a slow disk that is started with less memory than its data takes five times what fits warm. A node that comes back empty still has to measure.
