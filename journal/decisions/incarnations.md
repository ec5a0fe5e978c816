# Incarnations and histories: admit through the log

**The problem.** Eleven ways to a wrong answer had one cause. A hung machine that was replaced woke up and voted. Empty root nodes
founded a second cluster over live data. One old disk revived a home's former members, or made a second root. A second `force`, an
edited cluster file or a restore into emptied nodes mixed two histories, and attached programs went on reading the discarded one.
A replica's lives had random names and no order, and histories had no name at all.

The rule for voting again ([restarts](restarts.md)) had grown a special case for each bug that we had found: ballots, a term that must
be left, members that are new, learners of a pair, signposts. Each was a quorum argument of ours beside Raft's own.

**Why it was missed.** The simulator had one machine for each node, so it could not say "two at once". It spoiled no disk of a lone voter,
never emptied node 0, and killed every program before `force`. Those exclusions were written down as assumptions of the test, and
nobody asked whether the documents made them too. They did not: they told the operator to replace a hung machine under its name.

## Options, weighed on paper
| | for | against |
|---|---|---|
| Crash vectors on top of the old rule (Michael and others, 2017) | the smallest change | Fixes twins only. Every special case stays, and the vectors must be durable and merged at each recovery. |
| A new Raft id for each start: remove, add as a learner, promote | Raft's proof as it stands | Three changes of members for each restart of each replica. Says nothing about a power loss of all. |
| The root as the arbiter of every group | one place | The root has the same problem itself, and a home could not commit without it. |
| **An admission in the group's own log, and a unanimous election when there is no quorum for one** | One entry for a restart. Quorums are counted by the library, never by us. | A restarted replica needs the root before it rejoins a home. |

We chose the last. The old "all must first leave the term" turned out to be a Raft election written anew, so it became one. The
signposts became the election's ordinary check of the log, with the last change of members as a floor: a node that knows better does
not point anywhere, it just does not vote. Ballots, floors, `members_are_new`, the pinned founders, the wait until all know the newcomers,
and the files `roster` and `signpost` all went.

The order of a node's processes comes from the root, and not from each group. With an order for each group, two twins that start together
could each win some groups, and both would give up.

## Histories
A name in every message costs bytes, and somebody forgets to check it. So it is compared once, in the greeting. "No history yet" is the empty
path, of which every history is a branch, and so an empty node that meets any other takes its history and can found nothing. That needed no
rule of its own.

For `force` we first thought of ordering the branches by the operator's clock. Then a wrong clock would decide whose data is deleted.
Two branches of the root now simply never meet, and neither is deleted. Homes have the root above them, which numbers the orders.

A program could have followed a forced cluster with an emptied cache. But it also holds addresses, ids and the heap's reserves, so it is refused for good.

`force --root` deleted replicas because the forced root's view was fresh, and wrong. A view now says *at which entry* a group's members
were set, and a node drops a replica only for members that are later than its own. The command also hands the root what the nodes still know.

## Wrong guesses
The [model](model-recovery.md) was written beside the code, from a one-page statement of the rule, and found the first draft wrong in five ways.

- **A slow candidate** could collect old disks one at a time, each of which had caught up before the next was spoiled. Votes now count only
  from the processes that it had heard before it stood.
- **A twin that wakes for a recovery election** is an old disk that nobody counted. Answers now carry their process's registration.
- **A lone root** that asks "every node it knows" learns nothing from one that slept through the growth. It now grows only once they have noted the newcomers.
- **Founding** could be lost for good to a power loss, if "never served" meant empty logs. It means that nobody knows of a history.
- **A member that is wiped** thinks that it is no member, by the founders' list. It must still vote, and be admitted.

And from the simulator:

- We allowed a recovery election only when the admitted replicas were too few. An old test has two that are enough, but cannot hear each other, and a third that
  has restarted. The old rule got over that, so a replica that has stood four times in vain now tries a recovery election too.
- A forced replica began a recovery election against itself, while its own entry was still on its way to the disk.
- A forced root ignored the nodes that it had forgotten, if they were away at the time, and with them their intact homes. `--histories`, which grows,
  forces and empties clusters at random, found that once in 8,000 seeds. Such a node now tells the root of itself.
- Two stalls in 150,000 seeds. A leader sends nothing to a member until it has heard from it, and a replica of the root that had missed its own removal
  greeted only its former peers, so it could not be added again. And a pair won recovery elections for ever with a member that had voted without a replica.
- A grant that held its voters' admissions inline made every `Message` 248 bytes. They are on the heap now.

## What it costs, and what is left
A restarted replica of a home waits for its node's registration and for one entry. A dead *learner* now blocks a recovery election, as a dead
voter always did. A root with one voter waits for every node. The first start needs every node of the file, and not only those with replicas.

This rule was made with two later changes in mind. A dead voter can be dropped from the members within seconds, since in a pair either
survivor vouches for the other by a recovery election. And the operator's word that a machine is gone can be that node's vote, as an empty disk.

The model found one silent loss beyond the assumptions, which we left. If a voter is added, and a write is committed in the same batch by the former
voters alone, and *all* its copies are then emptied, the group may go on without it where it should say `LOST`.

A machine that is put back with its memory cannot be told from one whose peer has crashed: both see a connection close. Tolerating it needs larger
quorums, or a counter outside the machine. We detect it when a peer has seen the process further on than it is, which is the usual case.
