# Going on without a dead voter

**The problem.** A restarted replica votes only once the others have admitted it, or all have held a recovery election. With one of three dead, neither could happen:
one more restart blocked the group until the dead machine returned. After a power loss with one machine dark, `replace` failed too, since the root was among those that waited.

## Options, weighed on paper
| | for | against |
|---|---|---|
| Remove the dead voter, and add it again when it returns | A pair's recovery is known to work. | Two changes each way, each waiting for the view. Five voters would shrink to three, with each write on two disks. The planner and `status` would have to tell such a group from one that is moving. |
| Excuse it from recovery elections, but let it count whenever it returns | No loss of availability. | Wrong. Nodes 2 and 3 commit while 1 is away. Node 2 comes back with a disk from before, and recovers with node 1. |
| **End its admission, by an entry** | One entry each way, and the way back is the ordinary admission. Quorums and the view stay as they are. | Until it is admitted again it makes no majority. |

The price in the last row is the second row's counterexample turned round, so every design pays it. For a home the root could arbitrate, as it does for changes of members. We did not build that: the root itself would still pay.
The wait of three seconds is a guess between that price and the restart of a second node. A leader asks a dismissed member at every heartbeat, so one that was only cut off counts again within 200 ms.

## The operator's word
Starting the dark node with an empty directory already worked, so we made the word mean exactly that. For homes it is a registration of nobody as the node's process. That needed no new state:
the old process is refused like any twin, and the node's next start lifts the word. We did not take `Draining` for the word, since a node that is being removed may only be slow to boot.

The command gives the word only for a node that some group has been waiting for during two seconds, and it makes the word once. A command that wakes from a pause must not find a later outage and renew it.

## What the model found
The rules went into the [model](model-recovery.md) first. It has nine more, each with a test that fails without it. Two holes showed while we wrote them down, and walks found the others.

- **A winner that admits a dismissed voter** can commit with it alone, and the third replica goes on excusing that voter. So the winner leaves it dismissed.
- **A lone voter** can dismiss, admit and promote a learner by itself, so it excuses nobody.
- **A recall that is cut short.** If the word takes a dismissed member back, the log has two dismissals that leave no quorum together, and no later election could be won. The next winner now finishes the recall.
- **A word that is used twice.** We first bound the root's word to the processes that the operator saw. A walk of 215,000 steps used it again after the node had come back, with a twin of one of those.
  We then bound it to the term as well, and a walk of 2 million steps had the node admitted within that term. It now ends with any admission.

Two other counterexamples were the model's own: it gave up a node that answered, and one that had not joined yet.

The simulator's `--repairs` found one stall, in 2 of its first 600 seeds. The last answer of a node that had died since was not from a process that the word named, and made the word void.

## What an independent reader found
| what | why it was missed | now |
|---|---|---|
| **A lost write.** Node 0 comes back with a disk from while node 2 was dismissed, and node 1's disk refuses to be read. They went on without node 2, which had everything. | The model has no damage, so it took "one of their disks would show the return" for granted beside one old disk. | Damage that may hide an entry ends the excuse. |
| **A wait without end.** The power fails while a return is logged and not committed, and that node stays dark. The election waited for it, but `status` did not name it, so `replace` gave no word. | `status` had its own copy of the rule, which knew only the applied members. | Each replica says whose votes it needs. |
| A command that was paused after its word gave the node up to the homes in a later outage. | Only the root's half of the word was made once. The other was made from each fresh view. | Both are made once, and the homes' half lapses with the order's timeout. |
| A node that was given up and removed made a second root with one empty node, since its disk still excused the third. | The documents said that its removal ends the fault. The model and the assumptions say that its hearing of that does. | See below. |

## What a second reader found
The first had left three cases. Each was then staged in the simulator, and failed. Two more turned up on the way.

| what | why it was missed | now |
|---|---|---|
| **A second root,** as in the last row above. | The excuse took an empty disk for one that had seen no return. The model never empties a disk beside an old one. | An empty disk ends the excuse, unless every quorum has a replica that has kept running. |
| **A lost write** among five: two old disks, one empty or unreadable, one that was behind, and the returned member away. | The same. We had also let three disks that look whole outweigh a damaged one. | The same, and any damage that may hide an entry ends it. |
| **A wait without end,** with everybody present. A returning member had the best log, and nobody knew its return to be committed. It could not stand, and the others deferred to it. | The model asks whether *some* candidate can win, and loses no commit index on an intact disk. | It stands, and its entry admits it. |
| The same wait, when a dismissed member had been mended with a peer's state, and so had as good a log. | The model has no damage. | The others rank before it. |
| **A lost write** among five, in the model. Two were dismissed and one was given up. The recall was committed by the winner and those two, and the other voter went on excusing them. One old disk and the node that was given up then undid it. | Walks from a healthy group never got that far. One that began with two dismissed took 2 million steps. | A recall admits no more than a quorum needs. |

The second row has a price. Five voters with one dead and one unreadable now wait after a power loss, with three good disks, until the dead node is started, be it empty. Those disks look exactly as in the lost write,
which a group bore before there were dismissals, so we chose to wait. The operator's word asks for undamaged disks too. The test that demanded going on now demands the wait, and then the data.

For a group of three we weighed asking for a running replica even when all disks look whole. That would bear any number of old disks, but every power loss with a node dead would need the operator.

## What a third reader found
**A wait without end** among five. Two were dismissed, one of them came back, and a third node died. `status` named only that one. But the recall waited for both dismissed members,
and might have admitted the dead one. Every test and walk had brought back both. A recall now leaves out the silent or empty ones first, and does not wait for them.

**A lost write** among five. Three came back with disks from while a member was dismissed, and went on without it, though it had returned and kept the write. We had listed that as a limit.
But [assumption 3](../../docs/reference/guarantees.md#assumptions) bounds the number of old disks only in a group of three, and before there were dismissals the group waited. So larger groups now ask for a running replica after all.
The price is that after a power loss with one of the root's five nodes dead, the operator must start, remove or replace it. The test in which three of five went on by themselves now demands the wait, the word and the data.

## What is left
- A pair cannot lose a member by the word, since one voter is no quorum. Start the node empty, as before.
- A damaged replica that settles for what its peers have still waits to hear from a dismissed voter.
- The process of a node that was given up may never have stopped. If it meets only an emptied partner, the two look exactly like a survivor and its partner, and make a second root. That takes two bad disks of three.
- The model lacks the rule on empty and damaged disks, which only ever makes a group wait. The simulator stages it.
- With two words in one walk, the model lets an election that began before them count a vote from an old disk. The code begins such an election again, since its voters have changed, and the simulator stages that. No scope has two words.
- In the model a node that is given up stays a home's one bad disk for as long as the word stands, so no walk puts an old disk beside it.
