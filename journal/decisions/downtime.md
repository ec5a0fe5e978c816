# Replicas that cannot work, on a node that answers

## The problem
The planner replaced a replica only after an unbroken silence of `--repair-ms`. A node with a full or hung disk kept answering, so six
homes of ten still had two working replicas after 300 s, beside spare machines. A node that was up for 1.5 s in every 30 reset the
timer each time. In each case, one plain restart of another node then stopped the job.

## Options
Only the last was built.

| option | why not |
|---|---|
| Apply the newcomers' rule, "unfit for `--repair-ms`", to voters too | One line, but each good moment still resets it. So does each new leader of the root, which the node that comes and goes may be. |
| Replace whom a group's leader names as behind | A large copy or an overload also leaves a replica behind, and more copies would make that worse. |
| **Add up each node's downtime at the root** | Chosen. It replaces the newcomers' timer, and [one rule](../../crates/core/server/cluster.md#planning) covers disks, crash loops and lost large packets. |

Three details each answer a case:
- Pulses carry the figures, so that a new leader of the root goes on from them.
- They count from the best node's. If all disks stalled for most of the time, no node would otherwise be left to take a dead one's replicas.
- Each absence has a least charge, so that a crash loop with little silence adds up. At first only spells of under 2 s were charged, which [missed slower loops](../bugs/slow-crash-loop.md).

Nothing is added to a commit's path.

## What is left
A node that works for over half of the time, in spells of over half of `--repair-ms`, keeps its replicas. Stalls of a disk [add up](../bugs/short-stalls-never-add-up.md) if they come within 20 s of each other.
