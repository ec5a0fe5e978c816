# A node that runs, and cannot be reached

## The problem
Three everyday faults of one machine stopped a job for good: a firewall that closed the node's port, a new address, and a path that
lost packets of over 1,400 bytes. The node still dialled out, and its heartbeats were small. So its peers found it well, and handed
its homes back within 8 s. `status` said "no leader" and offered `give-up`, or said that everything was served.

Every test of a leader used links that already existed, between nodes, with small messages. A program needs a new connection, from
its own machine, with full packets.

## Options
Only the last was built. The others fell to a counterexample.

| option | why not |
|---|---|
| Dial a successor before a hand-over | Misses a fault that begins while the node leads, and a firewall that stops only programs. |
| Pad the probes | Finds lost large packets between nodes, and nothing else. It would also stall the links that the hand-over needs. |
| Depose a leader of which a program complains | One program's bad link would move the homes of all. |
| Count complaints against the programs that are served | Behind a firewall for new connections, the old programs outvote every new one. |
| Let programs go through a third node | A second data path beside the cells, and no cure for lost large packets. |
| **Test dials by samples of nodes and programs, and a verdict by the root** | Chosen. [The rule](../../crates/core/peers/peers.md#a-node-that-cannot-be-reached) has the details. |

A commit's path gains two looks at a list that is empty in a sound cluster. Each node makes one handshake a second, and sends 12 KiB each way.

From the fault until the node had its verdict and led nothing, in one run of each of chaos's faults on four cores: 2.1 to 2.8 s with three
nodes, and 2.5 to 4.2 s with nine nodes in cells.

## What went wrong on the way
- A node that came back behind a closed port led its groups twice before it stayed out. Its probation and the verdict both take 2 s,
  and as the root's leader it handed over before any pulse had carried the verdict. A suspect's probation is now doubled, and a
  node acts on its own verdict half a second after the others have heard it.
- A dial first failed 1.5 s after it began. A node whose packets were 300 ms late needs that long for its five round trips, so an
  overloaded heir was deposed, and blamed on the MTU. `overload.rs` caught it. The time now counts from the dial's last step.
- A program does not know which node is on its own machine, unless the cluster has cells. Such a node would pass as a control while
  the machine's link is bad. The dialler now compares the two ends of the socket.

## A way round
The verdict left two holes: [programs that are too few](../bugs/wall-stops-some-programs.md) to move a leader, and [a voter of the root](../bugs/wall-beside-dead-machines.md) that leads nothing and is still needed for each stamp.

| option | result |
|---|---|
| Let any program's failed test depose a node | Not built. Two programs behind different walls could leave no node to lead, and it does nothing for stamps. |
| Let the root's leader collect the confirmations | Not built. It does nothing for homes. |
| **Go through a node that the program can dial** | Chosen. One rule closes both holes. |

So the table above was wrong twice about a third node. It needs no second data path, since the cells' envelopes serve. And it does cure large packets that are lost between a program and one node.
The verdict stays: it saves the hop, tells the operator, and covers what is lost between nodes.

A round of a node or of a program gains a look at an empty map. That was not timed.

The first draft chose a way only if the program was waiting at the moment when its dial failed. Where only large packets are lost, small answers keep ending the wait, and a section took over 5 s. Any wait in the last 2 s now counts.

## What is left
- `status` does not show a wall that stops half of the programs or fewer. Those programs log it.
- A tester needs a control on a third machine. With three machines and one of them dead, only programs on other machines can judge.

## A verdict that its own leader took with it
In one run of `large-packets-in`, the root's leader lost its groups after 2.8 s, but `status` named the cause only after 5.7 s. It had judged itself, and a verdict spreads in the answers to reports, which were stuck behind large packets.
So its successor began again. A root's leader that judges itself now sends its successors a pulse unasked. A staged test holds the reports back.
