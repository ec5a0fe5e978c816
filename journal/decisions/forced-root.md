# A forced root takes a census

## The problem
`force --root` goes on from a copy of the root that may have missed moves of slots. The first design kept that copy's map and open moves, and mended them as
the homes reported. Intact homes served meanwhile. A forced home served a slot for a `LOST` one, and a *contest* decided between the two copies later, by which had been written.

[Twelve readings](../runs/bugs-review-2.md) each found a bug in or near it, and the last six a lost write. Each fix added a case: which forcing had lost a move, whether a home had been held back,
whose report had to come first. They had one cause. The root acted on part of what the homes knew, and mixed that with a map which it could not trust.
They were missed because no model had `force` in it, and the simulator's ledger excused most losses after a forced root.

## The options
| option | verdict |
|---|---|
| Model the first design, and mend what the model finds. | It would have stayed too long to read, and each rule existed only to let somebody serve early. |
| Stop every home, wait for all, and make the map a function of their answers. | Taken. [It fits on a page](../../crates/core/replication/recovery.md#a-forced-root). |
| The same, but homes that were never forced on keep serving. | Their slots do always stay with them, on paper. But programs would need a map before there is one, and a zero names a range, which a wrong map sends past its holder. Not built. |
| Compare the times of the slots' last writes, as the twelfth reading proposed. | Not needed. Nobody serves a doubtful slot, so there are never two written copies, and the moves' numbers already order the claims. |
| A barrier in the leader's memory, in place of a seal in the home's state. | A successor with the former root's view may then drop pages that the census has counted on. The model shows it. |
| Renumber only the slots that move. | A disk that a later `force` brings back may then outrank the map, and the slot is never served. The model shows that too. |

The price: after `force --root`, a home that is away or `LOST` stops all the others until it is back or forced on. The view then has an entry for every slot, 32 for each home.

Gone are contests, held-back homes, the times of former forcings, the nodes' reports of lost homes, the record that a zero left in each slot, every home's record of every move,
and the special cases for calling off and ending moves under a forced root. The disk format is now 8, and the wire version 20.

## The model
`testing/model/src/census.rs` has one slot and three homes. It found nothing wrong with the design, and fails without any one of eight rules.

| moves | forced roots | forced homes | replicas that stop following | states | in `make test` |
|---|---|---|---|---|---|
| 1 | 2 | 2 | 1 | 421,132 | yes |
| 2 | 1 | 1 | 1 | 394,443 | yes |
| 3 | 1 | 1 | 1 | 2,708,562 | |
| 2 | 2 | 2 | 1 | 7,796,045 | |
| 2 | 2 | 2 | 2 | 74,729,118 | |

Those counts are from before [intact homes went on again](#intact-homes-go-on-again). Left out: a second slot, since no rule relates two; times; and zeroes.

## What else a forced root remembers
Epochs, members and the marks of restores already rested on leaps and on the nodes' notes, and we found nothing new there. The stamps now also leap past every home's ceiling
before any program gets one. Four things were wrong:

| what | found by | fix |
|---|---|---|
| **An order that the root had forgotten undid later writes.** The replicas that it had discarded answered the new root and served. Then its survivor came back, with the higher generation. | Reading. | A former root's order is void unless the census finds it in effect. Until then it voids no other replica, or both sides might be dropped. |
| **A zero in doubt could erase later writes,** at a home that got a slot from a forced root's map. An ordinary arrival waits for such zeroes. | Reading. Only a test of one leader stages it. | Every arrival waits. |
| A root that was forced on from a node without a note began a history of its own, which no other node would join. | `--forces`, 2 seeds of 300, once it cut links. | It branches from the latest history that the operator saw. |
| **A restore that had written everything, and died before it opened the cluster, did not make good what a forced home then lost.** The next run found the note that all is written, and only opened. | The twelfth reading's suspicion. A test on real processes confirmed it. | The note counts only if the root was forced on since the restore began. Otherwise no program can have written, and all is written again. |

The first has a remainder, which `force` now states: one side's commits since the forgotten order are lost either way. So has the last: with the root forced on too, the run only opens, and says so.

## The simulator
`--forces` now cuts links, one way or both, and gives nodes their lost disks back, before or after their groups are forced on. Its ledger no longer excuses a loss because a home is `LOST`,
or because the slot was once at a home that was forced on before the write. It counts a home that goes back to discarded replicas as forced on.
After the one fix above, seeds 0 to 5,999 passed. It still adds and removes no nodes, loses no packets at random, and mends all links before it forces the root.

The staged tests of the twelve readings remain. Those in which a program wrote while a home was lost now show that it waits, and that its write stays. Those that staged a moment of a contest
stage the like moment of a census.

## Orders die with their root
A survivor that had obeyed an order and died unheard could come back under a root that had forgotten the withdrawal, elect itself, and void two intact replicas.
Its log now says whether it ever served ([orphans](../../crates/core/replication/recovery.md#forcing)).

| option | verdict |
|---|---|
| Drop a survivor without the mark when the root is forced on. | It may be the only copy. The model fails. |
| Keep it, as an empty disk, until the home has answered. | Taken. If the others cannot elect, it costs a second `force`, which compares the logs as they were before the order. |
| Let the forced root forget the orders that took effect too. | Then every discarded replica could answer the census, and not only those whose order is forgotten. |

At first an orphan voted as a node without a replica does. Three `--forces` seeds of 2,000 then never recovered: the others had two voters, one of them the orphan,
and won elections for ever without a quorum. It now gives its log up for a candidate's that is as good.

`testing/model/src/orders.rs` fails without any one of four rules. It was written after the code, not before.

## Intact homes go on again
The census had narrowed P5. Now a home that is sure of its slots is resumed without the others. There are still no contests, since no doubtful slot is served.
The model has five more rules, and fails without each. It has no times, zeroes or routes, so the guards for those rest on staged tests.
The test of zeroes passes without its guard, since an older check refuses that zero too.

The model also shows the price. Replicas that an order discarded look intact to a root that has forgotten the order. If the survivor gave a slot to a home that is now away,
they serve their old copy of it, where the whole census would have found the later one. No rule has both: those replicas see just what an intact home sees.
We kept P5. The root first gives the whole census two seconds, and heeds every claim that it has heard, so the loss needs that home to be away as well.

A program that attaches while a home is `LOST` is refused once that home is forced on, like any other. Three staged tests had such a program wait and then succeed. They now
check that its section had no effect, and that the next program's write stays.

## A restore's receipts
The review's suspicion was right: with the root in doubt about a restore's end, and the home of its one note forced on, another run erased every home.
A restore now leaves a receipt in every slot before it opens the cluster. A slot that has a program's commit has the receipt too.

## The ledger of `--forces`
It excused a loss after any change of a home's generation. Now a rise needs an order that did not fail, and a fall needs a later root. That at once showed a false excuse:
when the nodes with the newest view died, an older view passed for a home that had gone back. Three sections in ten now use two slots. Such a write may be undone if the other's home is forced on.
Seed 816 of 1,200 then failed by the ledger's fault: the forced home had denied such a vote, and the reader overwrote the word before the ledger's next look. A suspect read now keeps its own voters.

## A reading of all this
An independent reader found nothing wrong with the census, the orphans or the resumed homes as far as slots go. The faults were in what they meet: restores, and tries in doubt.

| what | why it was missed | fix |
|---|---|---|
| **A half-restored cluster was opened.** One run wrote everything and died, a second zeroed it and died, and a home was forced on from before the second. Its receipts were believed. | A receipt did not say whose it was, and no test had three runs. | A run notes its epoch in every slot with its zeroes too, and the latest note decides. |
| **So was one whose root had been forced on before the run that wrote everything.** A home lost its pages afterwards, and the next run only opened. | The doubt was a flag, which lasted until the restore ended. | It covers only the epochs of former roots. |
| **`force` gave up more than it said.** It promised that a lost commit's writes at other homes stay, but a home that has the try in doubt aborts it. | The ledger was taught to excuse that, and the command and the invariant were not told. | They say so now. Committing instead could apply a section twice, since the lost vote may have been a no. |
| Discarded replicas that were the home again left lines locked for good, at intact homes too. They never denied a vote of the survivor's term, and were never told of a try that the survivor had settled. | Neither model has tries, and no staged test had one in doubt there. | A void term is denied. A former root's try is asked about as a forced home's is, and its abort frees no lock until it is committed. |

The ledger's excuse for a lost vote lasted until the word was next written, and counted the word's own former homes as voters. It now ends when the word's home has decided the try.

## A second reading
Each was reproduced in a staged run.

| what | why it was missed | fix |
|---|---|---|
| **A second `force --root` deleted every copy of an intact home.** The first had gone back to an order's discarded replicas, and dropped its survivor. The second went on from the view of a node that had slept through all that, knew the order to be in effect, and dropped the others. | The `orders` model forces a root on only from what the *last* root knew, or from nothing. | A copy that has missed a whole root forgets all orders. The model now has such copies, and fails without that. |
| **`hf_outcome` denied a commit that had returned, and of which a part stayed.** The witness was discarded replicas, or had aborted for another home's lost vote. | Only a witness that the root knew to be forced on held back, and no test asked after a forced root. | After any `force`, no witness denies an earlier try. The price: a true abort from before is `HF_FORGOTTEN` too. |
| **An intact home aborted a commit that a third home had made,** because the forced home answered first. | The staged test and `--forces` have at most two homes in a section. | A lost vote is an answer of its own, and aborts only once all the others have answered. |

The rest of that loss cannot be avoided. If no home has the decision, a lost yes and a lost no leave the same logs, and committing after a no would apply a section that failed its validation.
Two intact homes can still disagree, if the decision reaches one just after it has answered.

## A third reading
That disagreement is a loss which `force` announces. But it shows that such a try's decision is no longer one fact, and other code counted on that. Each of these was reproduced in a staged run.

| what | why it was missed | fix |
|---|---|---|
| **What a new program had read at an intact home changed, with no write.** Its leader enacted a late commit, or the abort for a lost vote, ahead of the log, and died. The successor decided otherwise. | Only a former root's aborts waited for the log, and no test killed a leader after a `force`. | After any `force`, both decisions of an earlier try are enacted only once logged. |
| **`hf_outcome` still denied a commit of which a part stayed,** at a witness that could not hear the root. | The staged witness shared its nodes with the root. | The program that asks goes by its own view too. |
| **A forced root could still delete every copy of an intact home,** if an empty survivor heard of the missed root after the operator had looked. | The tests look and force in one instant. | The survivor forgets the orders too. |
| **A section that had failed took effect,** and `force` had not said so. The survivor was a deposed leader, whose log ended in the yes. | `--forces` looks for lost writes. | None: the same log may end in a commit that returned. `force` says so. |

A test of the command had failed once under load, and its message was lost. We stopped its nodes at random for up to 3.5 s, and 11 runs of 37 failed. In 4 no node answered `force` within a survey's one second.
In 1 the test read zeroes, as it would if `force` had passed over the only copy. A staged run shows that it did so, and it now waits five seconds for a silent node. In the other 6 it refused a home because the root had no leader just then.
That changes nothing and is right, and it is all that still fails, in 5 runs of 52.

The contract rules `HF_FORGOTTEN` out for two minutes, and `force` is outside its assumptions. A guess would be worse, so the rule stays, and `force` now announces it.

## A fourth reading
The first of those cases remained in two forms, both staged. The fix had gone by the leader's view at the moment of the decision, and the tests' leaders had heard of the `force` by then.

| a new program read 7 and then 0 at an intact home, whose leader | fix |
|---|---|
| had enacted the decision just before the `force`, and could not log it | The stamps leap by 2^27 when a home is forced on, past every home's ceiling. The read needs a new ceiling, which is logged behind the decision. A forced root leaps further already. |
| heard nothing from the root, and got the decision after the `force` | A leader whose clock is half such a leap past its node's lease enacts only what is logged. |

To wait for the log after every leap would need no new one, but would slow commits after each fence. To hold the `force` back until every home has heard of it would let one lost home block another.

## A sweep of 30,380 seeds
Four seeds failed. In 21250239 two homes never logged their seal, because of [a hand-over that lasted 35 s](peer-estimator.md#what-a-review-found), and that is cured. The other three are open.

### A former root that comes back serves a program
In 22820335 and 22850380 an acknowledged write reads as zero. Both go the same way:

1. Two of the first three nodes lose their disks. The root is forced on from the third, and then home 0.
2. Every node that knows of this goes down. The two get their disks back, notes included, and recover the former root and the former home 0, which had dismissed the third.
3. A program that was still trying to attach joins them, and commits a write.
4. The later history returns, and the write is lost with the replicas that the order had discarded.

No rule can refuse step 3. The two see just what they would see after a power loss with no `force`, and then they must go on. Only emptying the discarded directories prevents it.
The script means to keep programs away from such a cluster, but it checks only when it begins their sections.

Each of the two losses is one that the invariant allows, and the ledger misses that. It ignores views older than the newest, so it saw nothing of step 2, and noted no home at all for the write.

| seed | after the write | why the ledger did not excuse it |
|---|---|---|
| 22850380 | The root was forced on, and the two dropped their replicas. Then home 0 was forced on again. | It learned that the slot was home 0's only when the census ended, after that order. |
| 22820335 | The root was forced on and forgot the order. Both disks with the write were emptied. The root was forced on once more, and the order's survivor became the home. | It never saw home 0 go back to generation 0, so the survivor's return was no change. |

The ledger is unchanged, and both seeds still fail. To mend it, a write must note the home that took it, and that home's generation, from the program's own view.
But step 4 needs no further `force`, and neither the invariant nor the command says that such a write is then lost.

### A survivor that exits
In 22810830 the script runs out of orders. All three of the root's nodes get disks of a former history back, and that root registers their processes. The next root is forced on from a later history's view,
and its survivor exits as replaced, 0.2 s after it has obeyed. It seems to take the process that this view lists for its successor, since that history's versions are higher. That happens twice, and so takes three of the four orders.
Home 1 is left with both sides of a forgotten order, neither of which can elect a leader, and needs a fifth. No read was wrong.
