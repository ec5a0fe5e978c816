# Repair that always ends

**The problem.** Six ways for a repair to wait for ever, or to leave a group open to one machine's loss. The storms had seen none, since they heal everything before they demand progress, and never asked where replicas ended up.

| what | cause | now |
|---|---|---|
| The root stayed on one machine of three. | It had rules of its own, and spreading was not among them. | One set of rules. A `Goal` says how the root differs. |
| Homes with a leader were not rebuilt. | A move counted against the allowance if its last leader's *node* was up. | Only while the leader reports, and has a newcomer that it can fill. |
| A restart and a repair waited for each other. | A resting node is unfit, so it could not be promoted, and its turn waited for the move. | It is given nothing, and gives its turn back. |
| Any restart held up all spreading, and any unsound group held up all restarts. | Both asked about the whole cluster. | Each asks about the groups that it touches. |
| A replica was sent to a full or hung disk, or to a node that its leader could not reach. | The root knew only whom it heard itself. | Reports carry room and fitness, and whom a leader has [dismissed](absentees.md). |
| A slot that had left one home was not taken by the next. | Any prepared zero held up every arrival and departure at its home. | Only a zero of that slot's pages does. |

The planner was nearly pure already. What changed is that the turns of a restart are in it too, and that it is told facts where it used to guess them from the view.
We considered a time limit on moves instead. It would catch causes that we have not thought of, but no limit suits both a small home and a large one.

## A move within a machine
With three machines of two nodes, a replica can move only to its own machine's other node. Promoting first makes four voters, two of them on one machine. Demoting first makes two, and then either of the *other* machines is fatal.
Every configuration of two or four voters on three machines has such a machine, so no order of single changes will do.

Joint consensus does, and the library has it. We use it for one voter and its heir only, and only among an odd number. A plain majority of all four is then always a joint quorum too.
So the two places outside the group that count voters, a program's tally of a stamp and of followers' reports, are right as they are. They are only stricter than they need be, until the leader's next entry ends the swap.
A move takes four entries, as before.

A swap always goes forward. Going back would take the library through configurations that were never logged, and it commits by each.

One test staged a fourth voter by a move, and relied on two of four being no quorum. It now stages that by a home that grows, and a second one stages the swap.

## Checking it
`--repairs` kills nodes for good amid orders, restarts, pauses and power losses. With the dead still dead, it demands a leader for each group that has its majority, a whole and spread group wherever there are machines for one,
and a turn for each node whose groups can spare it. Every storm now ends by demanding that all groups are spread.

`holdfast chaos` has one node on each machine, and its load frees nothing. So the root's spreading, the move within a machine and the slot's arrival are staged in the simulator only.

## A machine that limps for good
Its groups take the lead from it by themselves, but the planner went on preferring it. `add` and `remove` wait until every group has its preferred leader, and that never came.
It may now not lead once it has limped for `--repair-ms`. Barring it at once would add a second hand-over to each group in every short limp.

## Left
Both were fixed later: [endless-offers](../bugs/endless-offers.md) and [slot-locked-in-doubt](../bugs/slot-locked-in-doubt.md).

- A node that only some leaders cannot reach is offered replicas again and again, each time for `--repair-ms`. That holds up nothing.
- A slot that a section in doubt has locked cannot leave, and refuses prepares half of the time meanwhile.
