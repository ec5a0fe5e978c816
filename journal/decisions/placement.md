# Growing, shrinking and restarting under load

**The problem.** The root could rebuild a dead node's replicas, and nothing else: a node that came back stayed empty, and
the set of nodes was the one that `init` wrote. An operator's command may die at any point, and so may the root's leader.

## Where the plan lives
Nowhere. A command logs only its wish, as an order in the view, and the planner derives one step at a time from the view.
So there is nothing to resume, and the command runs the same planner to count the steps left. Weighed on paper only:

- *The command drives the moves.* Interrupting it leaves a half-drained node that repair may fill again.
- *The root logs a whole plan.* It goes stale with the first failure, and then needs the step-by-step planner anyway.

An order names the last order that its sender saw. Without that, a late duplicate of "drain" would undo a later "add",
and two operators could each remove the last spare machine.

## Which replica moves
The first placement is a ring, with as many distinct replica sets as nodes. Laying a new ring would keep that, but shifts
homes that have nothing to do with the newcomer (on paper). We move greedily from the fullest node to the emptiest, and
break ties by the number of sets, then by new pairs of peers. From `placement/tests.rs`, with two homes for each final node:

| nodes | replicas copied | the least possible | distinct sets after |
|---|---|---|---|
| 3 to 4 | 6 | 6 | 4 |
| 3 to 6 | 18 | 18 | 2 |
| 8 to 12 | 24 | 24 | 12 |
| 64 to 65 | 6 | 6 | 68 |
| 64 to 96 | 192 | 192 | 96 |

A cluster that is still as founded is left alone. The ring is not always even by this measure (5 nodes, 12 homes: 6 to 8
replicas), and a new cluster that at once began to move would not be healthy when its first programs came.

Leaders need more than swaps within one home: with 3, 2 and 1 leaders on a chain of nodes, no single swap helps. The planner
searches for a chain of hand-overs, and makes its last.

## Replacing a machine
Giving the dead node's number a new address looked simplest. But if the old machine is only cut off, one number has two
lives at once, which the restart protocol assumes never happens. So the newcomer gets a new number.

A removed node idles and does not exit. After a power loss, a group may still wait for the answer of a member whose removal
it had not yet flushed, and a supervisor would start an exiting node again for ever.

## The founders
Repair keeps the root on a majority of its first nodes, lest they found a second one ([bugs-simulator.md](../runs/bugs-simulator.md)).
An operator must be able to retire them all. So a node that has seen any order writes `roster` before that round's other
writes, and its probes' answers say that the root exists. It has to be in the answers: one wiped founder among two retired
ones would otherwise find every log empty, and confirm itself. What remains: if every founder is wiped *and* started with
the first cluster file, they are a new cluster, and nothing can tell them otherwise.

## What the simulator found
One storm in three has an operator who adds, drains, replaces every node at once, and restarts.

- **A leader that was not a member** (1 of the first 1,070 seeds). A replica was elected with its own removal in its log,
  applied it, and the Raft library panicked. Repair could have met this too. It now steps down.
- **Half an order** (19 of those seeds failed; we read six). The sender's view listed a node that the root had never added, so the
  order's "add" was ignored and its "drain" obeyed. The root shrank to one replica, and one seed then lost it. The root now
  refuses such an order whole.
- **A node that never found the root** (6 of 1,500, all with cells). Views were shared only in answer to plain reports, not
  gathered ones. A node now also follows a peer that it does not know, when that is its only way in. The test
  was at fault too: it stopped the removed nodes before the one that it spared had heard of the newcomers.

After these, 4,000 seeds passed, with 2,496 removals and 1,612 restarts in turn.

## Under load
Four nodes, 10 homes, 1 GiB, 200 threads of `rewrite`, on a shared machine at a load average of 60 to 90, so rough. One run
each, all verified. The rates follow the machine's load more than the operation.

| | took | sections/s | slowest section |
|---|---|---|---|
| nothing | | 7,298 | 134 ms |
| add a fifth node, then remove node 0 | 12.5 s, 7.5 s | 5,950 | 534 ms |
| restart all four (the load ran for the first 23 s) | 31.5 s | 15,979 | 468 ms |

Most of a restart is catching up: in the seconds that a node needs to read its disk, the leaders trim their logs past it,
and it is copied whole. Keeping the log for a node that is known to be restarting is the next thing to try.

**Waves.** A thousand nodes one at a time would take hours. So the root restarts nodes together that share no group, which keeps every
group's one spare replica as before. With cells a wave stays in one cell, since two gateways elsewhere may be both corners of a route. A
wave is no larger than the number of nodes that have had their turn, so a release that does not start still stops at one node, and at most an eighth of
the cluster. In the simulator 64 nodes took 13 waves and 29 s, or 12 waves and 24 s in eight cells. It has not been run on real machines.
