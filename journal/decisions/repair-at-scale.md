# Repairs on 64 large machines

## The problem
The real planner was run on the customer's shape: 64 machines of 8 nodes, 448 homes. One dead machine caused **126 copies for 21 lost replicas**, all onto gateways. The founding spares each machine's first node, but the planner did not know that. Once anything had moved, it saw 64 empty nodes and evened out onto them.

It also counted sets of *nodes*. Two failures stop a home if the two *machines* share one. As founded, 128 of 2,016 pairs do. After 30 machines had failed and returned, 651 did.

And a node is silent while it replays. With 13 GB that takes about `--repair-ms`, so each reboot would begin a rebuild.

## The planner
Three rules, in `placement/`: a gateway is the last choice for a home; novelty counts pairs and sets of machines; a home's first nodes are its favourites. Figures are sets / fatal pairs, from the harness of `placement/tests/large.rs`.

| history, 64 × 8 nodes | before | now |
|---|---|---|
| One machine dies. | 126 copies; 153 / 276 | 21 copies; 63 / 126 |
| 30 die and return. | 354 / 651 | 64 / 128 |
| One is replaced at a new address. | 142 copies; 177 / 346 | 21 copies; 64 / 128 |
| The same, and then 30 die and return. | 360 / 647 | 64 / 128 |
| Eight are added. | 256 copies; 126 / 199 | 112 copies; 64 / 142 |
| The same, and then 30 die and return. | 317 / 577 | 98 / 205 |
| 29 die, are repaired, and are then replaced. | 383 / 673 | 104 / 169 |

The gateway rule accounts for the copies: with one node a machine they were right before. There, favourites and novelty took 30 repairs from 82 / 188 to 64 / 128. A step that finds nothing to do went from 0.34 to 0.26 ms, since the sets are now counted only when something moves.

**Favourites cannot bind once nodes are added,** or the newcomers would get nothing. They then only break ties in evening out. The first version of that preferred any move onto a favourite, even from another favourite, and drifted to 121 / 173 in the fourth row.

Twelve orders of the tie-breaks were tried. Two did better in the last rows, and both copy more:

| order | gains | costs |
|---|---|---|
| Evening out: sets before the giver's load | 51 / 132 in the last row | 59 copies for 40, when 64 single nodes grow by 8 |
| An heir: new pairs before its load | 53 / 137 and 54 / 136 | 42 copies for 21 in a replacement |

A copy is certain, and gigabytes. So the last two rows still drift. Ending that would take favourites that are stored in the view.

## Replays
| option | verdict |
|---|---|
| Raise `--repair-ms`. | Every dead machine's homes stay one failure from stopping for longer. |
| Listen while replaying. | Peers would wait for a node that cannot answer, where now they are refused at once. |
| Dial as the node. | Its links count as signs of life, and a new process's greeting exposes a twin. |
| **Dial as a command, and send a count.** | Only the root's supervisor learns of it. |

The count must pass its best since the node last ran. Otherwise a node that runs out of memory at the end of each replay would be waited for for ever. The wait outlasts the last count, since a group's leader names the node as stalled for a moment after the root has heard it.

Repairing small homes after only 20 s was proposed too, and is not built: it gives `--repair-ms` a second meaning, and makes needless copies after each reboot.
