# A model of recovery, twins and changes of members

## The problem
Three ways to lose an acknowledged write were found by reading, after the simulator, the fault runs and the model of commit had
all passed: `twin`, `grown-root` and `stale-signpost`. The [model of commit](model-check.md) takes a Raft group for a log with a leader,
so it assumed exactly what these break. The rule for voting again was being replaced by one built on admissions, and it
needed a check that does not depend on somebody thinking of the case.

`testing/model/src/recovery` models one group. It has both designs: the former, by accounts and floors, and the present.

## Making it small enough
A model with a network of messages and stored snapshots was not tried. Even this one has 350,000 states for three voters,
one write, one bad disk, one admission and one election of each kind.

| choice | why |
|---|---|
| A log is a position in the tree of all entries. | A term has one leader, which is checked. A process is then a few bytes. |
| No stored messages. A follower takes a prefix of a leader's log, even after that leader has gone. | That covers lost, late and repeated appends. A late acknowledgement is a leader that puts off committing. |
| An old disk is any prefix of the node's own log, with the least term and note that fit. | A stored snapshot would multiply the states by the number of moments at which it could be taken. |
| An opening plays the model's own steps up to an interesting state. | `stale-signpost` needs seven nodes and sixteen changes of members before its one fault. |
| A budget for each kind of step. | Each test spends it on one question. |
| Random walks in spells, for what cannot be exhausted. | Each spell draws its own weights and cuts off some nodes. Such walks found most missing rules within 150,000 steps. |

It checks that a term has one leader; that every later leader has each committed entry, whether a leader committed it or a client
counted a majority of "held" reports; that a deposed leader cannot gather a tally for a stamp; and that from every state a recovery
election can be won, and something committed, if everybody is present.

## The former design
With one thread, the search finds each case with the cause that the reading had given.

| case | states until found | steps after the opening |
|---|---|---|
| `twin` | 12,432 | 7: a twin starts and catches up, a write commits with it, and the old machine is elected by the third |
| `grown-root` | 3,236 | 3: node 0 comes back old, takes its own account for all, and elects itself |
| `stale-signpost` | 59,173 | 4: node 0 comes back old, hears the former members and the first heirs, and is elected by the node that was dead |

With one old or empty disk and fixed members the former design holds (29,666 states), so these are not the model's doing.

## Holes in the first draft of the present design
The first five of these came to light while the rule was being written down as a model, before it ran. The model then confirmed each, and
each is now a rule that a test leaves out.

1. **A slow election gathers one fault after another.** Node 0 stands and node 1 votes. Node 1 stands and node 2 votes. Node 2 is
   emptied, votes for node 0, and catches up. Now node 0 may fail: it comes back old, and votes for node 1, which wins without what was committed.
   On paper this seemed to need five voters. A random walk found it with three. So an election names its voters when it begins.
2. **A lone root and a node that never hears.** The root grows from one voter, which then comes back old and asks the only other node that it knew. So it
   grows only when the other nodes have noted those that joined.
3. **A woken twin is an old disk,** if it votes in a recovery election. Beside a second bad disk that loses a write. So a home counts no
   vote from a process that a voter's view, or the candidate's log, shows to have been replaced. Each of the two checks is needed.
4. **A founding that is cut short** leaves one disk whole and its log not empty, and the group was `LOST` for good. So a group has served only once it has committed.
5. **An emptied member may not know that it is one,** and votes as an outsider. The winner must admit it all the same, or a pair never recovers.
6. **A former member of the root that never hears.** The root shrinks from two voters to one and grows again. The former member's log ends at its own demotion, so
   it asks only the former pair, and wins if the other comes back old. This showed when the model was made to follow the code, whose root waited only for notes of
   the operator's last order. Asking every node whenever the *pending* voters are one was tried, and a woken twin beat it. So the notes must also show the lone voter.
7. **A candidate that hears of its own removal** after it has voted for itself can still win by a woken twin's vote. A walk found this after 244,000 steps. The code already
   checked again before winning, and the model did not.

## Which rules are needed
Of 38 rules, all but three have a test that leaves the rule out and demands a counterexample, in a scope that holds with it. Nothing was
found without these three, by random walks: that an admission waits for a pending change, which the Raft library wants anyway; that a voter leaves only when
those who stay know the newcomers, which the former design needed; and that a removed replica votes as an empty disk. The last guards against a removed replica
with the best log, which the model cannot make, since its lone leader commits all that it has at once. A fourth rule was dropped from the model: a client
need not ask which incarnation holds its write, since the leader sends it to no other. For a stamp it must ask.

## Limits that the model showed
- **The root cannot bear a woken twin beside another bad disk.** It has no view to ask, and the third replica may never have logged the successor.
  A test demands that counterexample. Nor can a home with two voters bear it if both machines were replaced, and both wake.
- **Too many empty disks can go unnoticed just after a change.** A leader commits by the former voters until it has applied the change. A follower
  can learn of the change without those entries, and then pass for enough. Every disk that acknowledged the write has to be emptied for this, so it is outside
  what is assumed, but the group goes on where it had better stop. Asking for whole disks among the former voters too cured it in two small
  scopes. It was [later cured another way](../runs/bugs-review-2.md#identity-a-second-reading), which is now a rule of the model. A walk then found two leaders in one term by another way, with two of three disks emptied. So the walks with unlimited empty disks keep their members fixed.
- **Two bad disks in five** are borne by the root only once all five know that they are five. Otherwise two old disks and a replica that slept through the growth
  are the former three in full. This was seen on paper, and the model's count of faults allows for it.

## Wrong turns
Most early counterexamples against the full rules were faults in the model, above all in how it counts twins. A leader that admits a replaced twin again, or a
candidate that is replaced while it stands, put two twins into one election and counted as one fault. Long walks found two more of the kind. In a pair, a twin
passed for caught up by a former leader's late message, after the group had recovered without it; both voters of the later term were then emptied, and the term was used again, with nothing
lost. And a twin was named in an election while the group had one voter, which bears no twin at all. Each correction makes the model's enemy a little weaker, and is
commented where it is made. Walks of a hundred steps could not be read, so a throwaway program shrank them by leaving steps out.

One rule seemed not to be needed because the model lacked a kind of old disk: the one that knows the founding entry to be committed. Another, because a late append never ended in an
early term. A rule without a counterexample is first of all a reason to doubt the model.

## What was run
The tests that always run take about 30 s of processor time. They exhaust 2.1 million states, in groups of one to five, and take 40,000 random steps in each of 13 scopes.

Larger scopes, exhausted (`larger_scopes_hold`), all without a counterexample. The last was run before the rules for a lone root took their present form.

| voters | elections, ordinary + recovery | faults | besides | states |
|---|---|---|---|---|
| 3 | 1 + 1 | an old or empty disk | a write, an admission, late messages, recovery checked | 1,903,570 |
| 3 | 1 + 1 | a twin | a write, an admission, late messages | 9,226,390 |
| 3 | 1 + 1 | a disk and a twin | two admissions | 7,765,658 |
| 4 | 1 + 1 | a disk | a write, an admission | 5,757,025 |
| 5 | 1 + 0 | two twins | an admission | 11,225,143 |
| 5 | 0 + 1 | two disks | a write | 3,278,366 |
| 3 to 2 | 1 + 1 | a disk | recovery checked | 1,075,647 |
| the root, 2 to 3 | 1 + 1 | a disk | an admission, recovery checked | 533,321 |

Three others were given up after 150 s on two threads: a pair with two elections of each kind, a restart, a disk and a twin; and both scopes of five with one more admission.

**Random walks prove nothing.** Each has up to nine elections, three restarts, five bad disks, two twins and 24 changes of members. `long_walks_find_nothing` takes 10 million steps in
each of 13 scopes, and has not been run to its end. Before the rules for a lone root took their present form it passed six scopes and failed in the seventh, a root that goes from five voters to
one and on to three, after 9.4 million steps: a former member that had never heard of its removal won with a twin's vote, as in hole 6. The model as it is found nothing in 15 million steps of that scope, nor in 3 million
of each of the 13.

## What is left out
- The code. The model shares none with it, and the simulator is what ties the two together.
- Histories, `force`, checkpoints and damaged disks, other than as empty ones.
- A leader that applies an entry some time after committing it, and one that loses the first entry of its term after sending it.
- A move that is redirected halfway, a node that returns to a home that it left, and the removal of nodes from the cluster.
- Whether the timers let a recovery election finish. The model shows only that one can be won.
- In the former design, accounts that are given at different times.

## Without dismissal
The model followed the code when dismissal was removed. It gained the root's outsiders, the rule on empty voters, the operator's word on a node that runs empty, and entries that end an admission.
Two new kinds of faults show what those are for: any number of empty disks beside the old ones, and any number of old disks while one voter has everything. The walks that had been dropped
[are back](../bugs/two-empty-disks-two-leaders.md), with two words of the operator's, and a walk's counterexample is now shrunk before it is printed.

It found two holes in drafts of the rule on empty voters, each with one twin and one empty disk in a root of three. In both, the twin's successor was admitted by a recovery election whose entry the third voter never got.

1. That voter still counted as having kept running. So a vote now ends that, but for elections among the same processes. The model does not keep that exception: the same processes have forgotten nothing.
2. The empty voter counted as never admitted, by its own term, which it had lost. So every voter's term is looked at.

The test that demanded a loss beside a twin and an *old* disk now demands the write, and is marked as expected to fail.
One thing is kept from the enemy: beside an empty disk it has no old one from a time of a single voter. To that disk an emptied heir looks like a new learner, which is [an old disk in a group of one](../bugs/lone-root-old-disk.md).
A vote in the founding now makes a disk whole, so nothing is found any more without the rule that a group has served only once it has committed.
