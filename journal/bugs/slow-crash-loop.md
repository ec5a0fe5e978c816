---
status: fixed
---
# slow-crash-loop: a node that crashes every few seconds keeps its replicas

**How it showed.** In the simulator, one of six nodes was up for 5 s and down for 2 s, in turn. It still had its replicas after 15 times `--repair-ms`. Meanwhile its homes are often one fault from stopping.

**Cause.** Each second of work after a spell's first two cancels a second of [downtime](../decisions/downtime.md). The number of crashes counts for nothing.

**Fix.** Each restart or silence counts as half of `--repair-ms` at least. That replaces the charge for spells under 2 s. Such charges may raise the downtime to twice `--repair-ms`, so the node gets no replicas back between two crashes.
One long absence costs what it did. With the default of 120 s, a node that fails about once a minute or more often loses its replicas.

| option, on paper | why not |
|---|---|
| Cancel nothing until a spell has lasted `--repair-ms` | A machine that returns once would be of no use for two minutes. And each new leader of the root would start the spell afresh. |
| Charge every spell shorter than `--repair-ms` in full | Two restarts that are nearly two minutes apart would cause a rebuild, and two in a row would not. |

**What went wrong.** A node that had crashed four times then took no replica for two minutes, even as the only heir of a node that was being removed. Seed 4400064 showed it, as one of 750 fresh ones.
Such a node is now the planner's last choice while it works.
The charge at first left out the length of the absence even where the cap had kept that from counting, so a node could hover at `--repair-ms` and get replicas back.
And `holdfast chaos` strikes so often that it makes crash loops of its own. After `mayhem`, a dead node's replicas were rebuilt before `dead-and-restart` could make a home wait for them. The five faults that need replicas to stay now wait for what the earlier ones have left of the downtime.
`disk-stays-full` slept through a rebuild that came early, since it restarts its node first. It now begins to look that much sooner.

**Test.** `replicas_on_a_node_that_crashes_every_few_seconds_are_rebuilt_elsewhere`, in the simulator's `downtime.rs`.
