---
status: fixed
---
# small-frees-stay-full: freed memory did not come back

**Found by** a model trying 0.3.0, as three cases.

| case | how it showed | fix |
|---|---|---|
| `small-frees-stay-full` | After 54 MiB of blocks of 1 KiB were freed, no large block fitted. | The homes [reclaim](../decisions/reclaiming.md) such pages. |
| `freed-memory-stays` | 40 s after 400 MiB were freed, the nodes still had them resident. The allocator gives memory back only in the course of later allocations. | The thread that watches the memory has it do that every 2 s. |
| `cgroup-parent-limit` | In a container of cgroup v1, nodes took 136 MiB under their task's limit of 128. | They read `hierarchical_memory_limit`. |

**Tests.** Those cases. The last took any 136 MiB for too much, which cold pages have since made wrong. It now demands that without them, and measures the memory with them.
