# Bugs that the simulator found

Seeds are not given: any change to the protocol changes what a seed does. Where a bug is too rare for the seeds in
`make test`, a scripted test stages it.

## Wrong answers

**An acknowledged commit was lost to a dead leader's last append.** One seed in 50,000, as a fractured read. A leader
flushed a yes, told the coordinator so directly, and died with its append still on the wire. It came back empty and asked
both followers how far they had got. *Then* the append arrived; that follower's report and the dead leader's made a quorum,
and commit returned. The empty replica, going by the earlier answers, elected the other follower. The flaw was in the design:
an account is only worth something if its giver can no longer join a quorum with the asker's past. Now, when no leader
answers, the asker first moves every voter to a new term. We considered having followers ignore a peer's earlier lives, but
lives are random and cannot be ordered, and on paper the hole is also there when a follower is wiped and the leader only restarts.
Staged as `trap_09_a_dead_leaders_last_append_…`, and kept as a planted bug.

**The root could be founded twice.** Suspected while reading the trace of a root that nobody could find (below), then
staged: a program read 0 from saved data. Repair had moved the root off all its first nodes, which had dropped their
replicas. After a restart they knew only the cluster file, saw that all their logs were empty, and began a new cluster. Now a
majority of the founders always stay members, and one that returns gets its replica back. The price: a root of five is
repaired for two absent founders, not for more. A tombstone on disk would not have helped a replaced machine.

**A move, a follower that missed it, and one old disk lost commits.** Found by the last long run: two seeds in 100,000 as wrong answers,
and one as a root whose replicas had diverged. A replica moved from node 1 to node 3 while node 2 was cut off, and node 1 dropped its copy.
Then node 0 came back with a disk from before the move. One empty disk and two that agreed were all the members that any of them
knew of, so they went on without node 3, which had the commits. Our argument had counted empty disks as accidents, but a move makes one on purpose.
Now nobody is removed until all who stay know of the newcomers. And a home that finds an empty disk among its members waits for those that
a fresh view names, which covers a removed node that never heard of its removal. Each rule has a staged test in `regressions.rs`, which read
stale data before. The root was not covered: see below.

## Crashes and deadlocks

| what happened | why | the fix |
|---|---|---|
| Every replica that took a copy panicked: half of the first seeds | Raft was told that the copy was applied before it was flushed | The replica keeps its own applied index |
| After a restart a group stayed leaderless for ever: 4% of seeds | The elected replica sent copies only once its first entry had committed, which needed the copy | It sends them as soon as it is elected |
| After a restart of all, nodes never found a root that had moved | They knew only its first hosts, and ignored hints | They follow hints, and try any node |
| A restarted root waited for ever for a wiped member | That node could learn that it was a member only from the root | A node with no replica answers probes as an empty disk would |
| A restarted home waited for ever for a member that had been removed | The commit index that covered the removal was never written | It is written when a reconfiguration is applied |
| A group was lost to two damaged disks, though the first had caught up: 1 seed in over 300,000 | What is logged after a hole cannot be replayed until a new checkpoint is the base. The replica said "caught up" without one, and a checkpoint that failed on a full disk was not tried again. Its next restart found the old hole. On paper, an *old* second disk would have lost commits | It is not confirmed until the base is written, and tries until it is |
| A copy never ended, and its pair stayed blocked: 1 seed in 30,000 | The follower was back at the first part, which late packets can bring about, and its answers to the later parts counted as progress | They do not, so the leader starts a new copy after 4 s |
| A leader panicked inside Raft: one seed in 60,000 | Its predecessor's entry, which it had just committed, removed it from the group | It steps down |
| An elected leader never served: one seed in 100,000, with one replica | It repeated its ask for a stamp, but kept the first grant, which named a root replica that had since been removed | The latest grant of a term counts |
| With cells, a compute node was fenced over and over: 3 seeds in 8,000 | Each new epoch sent it back through the same dead gateways, which took longer than a (shortened) fence | It keeps a gateway that works |
| After `holdfast force`, reads of moved slots hung | The forced home had lost its record of their arrival | It catches up with the root's map; a stuck shipment starts over |
| After `holdfast force`, some lines stayed locked for ever | The home had lost a decision that the others had forgotten, and they kept silent as if to a deposed leader | It asks so that they answer |
| After `holdfast force`, a node panicked with "a try was decided both ways": 1 seed in 100,000 | A leader had enacted a commit and was deposed before it logged that. The forced home had lost its yes, so the next leader logged an abort | The writes cannot be undone, so that replica is dropped and copied anew. The simulator still fails if it happens with no `force`. We weighed presuming a yes, but that commits tries that were refused |
| After `holdfast force` of the root and a home, a slot never arrived: 2 seeds in 100,000 | Both were back in the middle of a move that the new home had finished, and it takes no parts for a slot that it holds | It reports such a slot as a stray, and the old home gives up a move that the view no longer lists |
| A program never found a root that had moved: 2 seeds in 100,000 | It had slept while every node that it knew was replaced. One that was removed earlier still ran and knew the way, but removed nodes were never asked. We had suspected the root's kept replicas, which had no part in it | Removed nodes are asked too, and with cells are tried last as gateways |
| A follower took copy after copy under load: 1 or 2 seeds in 100,000 | The leader kept extra log only while the copy was open. In the round in which it closed, the entries after its end were trimmed, before one was sent. It took budgets of a few KiB to show, but any backlog over the budget would do it | They are kept until the follower has them, up to twice the budget |

## Broken time bounds and needless failures

| what happened | why | the fix |
|---|---|---|
| Sections took 5.2 s when *another* compute node lost its link to one leader | Its retries kept renewing their claims at the homes that it could still reach | A try that has waited 300 ms for a silent group gives up its claims |
| The same, 2.6 s, when that link failed one way | Each repeated read claimed anew | Those repeats claim nothing |
| A read waited 2 s for nothing (brought on by the first of these fixes) | Releasing a claim dropped the waiting read from the line without answering it | It is answered |
| Sections took 5.1 s when another compute node fell silent: 3 seeds in 100,000 | As far as the traces show, its place in a line was never moved on; a live node's repeated reads hide that | Lines are looked at on every tick, and a place whose read no longer waits lapses. The three seeds pass with this alone |
| Sections took 2.1 s with a leader whose flushes took about 0.3 s | Too quick to count as unfit, yet Raft offers only locally flushed entries | Committed entries are applied at once. Slowest under a slow disk since: 0.94 s |
| A section took 3.1 s when a slot moved to a leader whose link to the root was cut one way: 1 seed in 200,000 | A node that still hears the root's node had just been given 4 s before it hands over, and the slot waits for its view | A leader with a slot in mid-move gets 1 s, as before |
| A deaf leader cost 1.25 s before anyone stood | After it stepped down, its followers still waited out a whole timeout | It stands at once, and they take that as its word that it no longer leads |
| A long read-only section failed with no fault at all | A new group elected its second choice, which handed over 2 s later, and the old versions were gone | A new group waits for its first choice; handing back waits up to a minute for long readers |
| The same, 1 seed in 40,000 | The first choice's election was cut short by a third replica that was still starting, and the second attempt went by chance | A new group keeps its order in every attempt |
| A read-only section failed while two slots moved | One move made the stamps leap past the other's cut before the map showed it | The reader waits for the map |

**The root's former members could be revived, and that lost data** (seed 9015487 at `b4eb8fe`; 1 in 100,000). The rule that waits for a fresh view serves
only homes. Every node of a root of three was replaced while node 2 was dead. Node 3 dropped its replica, all lost power, node 2 came back unaware, and node 0 came back
with a disk from before. Those three went on as the root, and its view made the newcomers drop the home's data. We first thought of a tombstone that names the successors;
but the replica's own log is one, and the root's is small. A node now keeps it for good. Staged as `the_former_members_of_the_root_are_not_revived`. That was [not the end of it](bugs-members.md).

## Open

Nothing, when this section was written. The seeds [further down](#half-a-million-seeds) came later, and the [known issues](../../KNOWN_ISSUES.md) have what is open now. [bugs-members.md](bugs-members.md) has the bugs that came after these in moves of replicas, and what remains assumed.

## Where the test was wrong

Later, when settling learned to go round a cut link, none of the 500 seeds in `make test` had a commit left unanswered any more, which the test demands to have seen.
It now runs those and 1,000 more.

The restart that ends a run of `--upheavals` at first demanded the impossible in 24 of 4,000 seeds. It wiped the only running node that the cluster file listed, which
had been removed, and then wanted a new program to find the cluster by that file. The fault stays, and such a program now gets a current file.

Two seeds in 40,000 ended with "some thread never finished". It was the load's backup, which slept 5.4 s between its rounds while the 30 s ran out; the homes answered each
round within 25 ms. It no longer sleeps once the load is closing. It must still finish its copy within the same limit, and the copy is still checked.

One seed of `--upheavals` in about 100,000 founded a second root. Two of the root's three first nodes had been removed, and were wiped while they were down. Then the third, still a member,
was wiped, and the three started with the first cluster file and found each other before they heard from anyone else. To them that is the first start of a cluster, bit for bit. A storm spoils one disk at a time, but had counted a removed node as caught up
at once. Now a first node that the root has left has caught up only when it has heard from the root, as [guarantees.md](../../docs/reference/guarantees.md#assumptions) assumes.

Each of the following was corrected while the simulator was being written, to what the contract says and no further.

- It held read-only conflicts against homes with a few KiB for old versions. They are now excused only in such runs.
- It spoiled a disk before the cluster had ever been whole. At first every disk is empty, so that is a second bad disk. (Reading
  this trace also showed that a replica reported "caught up" before that was flushed, which was fixed.)
- It counted a fault as over before the preferred leader had its place back. It now demands that, and times it too.
- It demanded that a write succeed while late packets were still saying "disk full". It now waits for them to land.
- It compared replicas only at a moment when the log stood still, which with fast ageing never comes. It now demands equal
  pages and no prepared try on every voter.

## Two faults that passed for one (the test was wrong)
Seed 50019445 had a section of 2.3 s under a single fault, a dead node in a group of three. But the fault before it, a slow disk, had begun a checkpoint write that took until 2.2 s *after* that death, and
the log had filled behind it. So only one replica could flush. The next fault now waits for such a write, and the wait counts towards the slow disk's own time bound.

## A twin and an empty disk in a root of two (the test was wrong)
Seed 1215 of `--limps` elected two leaders of the root in one term. The cluster had shrunk to nodes 1 and 3, and its log showed the other three as removed. Node 3 hung and was replaced, and the two went on.
Two seconds later node 1 was replaced with an empty disk. Before that had caught up, node 3's twin woke, and won a recovery election with the empty node's vote.

No system can both avoid that and bear one empty disk in a cluster of two. Compare two runs, which are the same until node 3 stops:

- **A.** Node 3 only pauses, so nothing is committed. The removed nodes are switched off. Node 1 restarts empty, and node 3 resumes. One disk is lost, and node 3 has every write.
  P7 has node 1 catch up, and the simulator demands that the cluster then serves. It must do so after some finite time, with word from nobody else.
- **B.** The seed, with all packets from other processes to the twin and the empty node held up for that long, as [assumption 1](../../docs/reference/guarantees.md#assumptions) allows.

The twin has the same memory and disk in both, and the empty node has none. They get the same messages, so they serve in B too, without what the successor committed.
[recovery.md](../../crates/core/replication/recovery.md#what-no-rule-can-tell) already counted such a twin as an old disk, but a storm never did, and so had spoiled two disks of two.

Now a storm leaves a twin asleep in that one case: its log has two voters of the root, the other one has the spoiled disk, is up and has no entry that the twin lacks, and the successor has one or is down.
Twins still wake beside an empty disk in any larger root, and in a root of two at all other times. No limit, load or seed has changed.

In the seed itself a removed node that knew of the successor was within reach. The real transport would probably have ended the twin on its word, but that is a race, so the simulator leaves it out.

An independent reader staged both runs: A serves, and in B a program reads the value from before the successor's write. The proof holds, but it shows a choice: a pair could wait for the operator in both runs.
The same stale read was staged in three more ways. A twin meets an empty disk among three with one dismissed, or two old disks among five with two dismissed. Or two of three come back with disks from while the third was dismissed.
Nothing keeps a storm from the first of those. All are now among the [known misses](../../KNOWN_ISSUES.md), since a replica kept the write in each.

## A newcomer deposed a healthy leader
In seed 93001118 with `--cells --replaced`, a reader got a conflict with no fault near. The root was spreading replicas after the replacement, so a leader handed over just as a new replica was probing.
Its peers' accounts, some from before the hand-over and some from after, showed no leader. It took that for a group that had restarted, and raised the term: 0.17 s without a leader, and the old versions gone.

Calling the spreading a fault would have made the seed pass, and hidden this. A replica now raises the term only if that still holds two probes later (answers that are later still can fool it). Waiting is always safe here, and costs a group that has really
restarted 0.1 s. A reader that is open across the hand-over itself can still lose; curing that would take a successor that keeps old versions for a while before it leads.

## Half a million seeds
At `b3bc234`, with seeds from 20,000,000 on that had never been run:

| mode | seeds | failed | how |
|---|---|---|---|
| `--wide` | 205,350 | 20030746, 21610010, 22070893, 23310087 | no progress after healing |
| `--wide` with `--upheavals`, `--cells` or `--calls` | 58,350 | | |
| `--cells --replaced` | 55,680 | 21140214, 24330680 | a read-only try failed with no fault; not traced |
| | | 22770823 | a section of 2.06 s; not traced |
| `--forces` | 30,380 | 22820335, 22850380 | **a wrong answer** after several forces ([forced-root](../decisions/forced-root.md)) |
| | | 21250239, 22810830 | a slot is never served again |
| `--histories` | 68,200 | 21421138, 21430319 | the cluster does not serve |
| `--restores`, `--repairs` | 105,070 | | |

## Six seeds that stayed stuck
A sweep at b3bc234 left these without progress after all faults had healed. They replay at that commit, and have three causes.

| mode | seed | cause | remedy |
|---|---|---|---|
| `--wide` | 20030746, 23310087 | a hand-over that was given 35 s and more | call the successor again, and bound the time |
| `--wide` | 21610010, 22070893 | a torn frame beside a log whose end is unknown | none: a stated limit |
| `--histories` | 21421138, 21430319 | a program attached just as a forced root came back | open |

**A hand-over that stopped its home.** A leader logs nothing while it hands over, and allows that three round trips. It took the longest of the last five, however long that was.
In 20030746 its clock had jumped by 22.9 s, just before a pause of 0.6 s. In 23310087 a stray answer to a probe of 11.8 s before was the last that it read after a pause.
Both leaders then began to hand over, to a follower that had been asking for pre-votes. Raft calls a successor to stand only once, and one that is asking for pre-votes takes no notice. Neither stood.
So the home had a leader, looked whole, and committed nothing: for 29 s in 23310087, and for the 38 s until the run ended in 20030746.
The remedy is to repeat the call while the hand-over lasts, and to count no round trip as longer than an outage. The tests had lost or delayed that call only where round trips were short, so that the hand-over ended after 0.2 s anyway.
Both seeds pass with that, and `hand_overs.rs` stages each half. A successor that never stands can still cost 3 s, if the leader has just measured a second or more.

**A torn frame beside an unknown end.** All nodes stopped, and all disks were damaged. In 22070893, a group of two, node 1 had dropped a last frame with entry 324, which no log has, and node 0 could not tell where its log had ended.
In 21610010 node 5 had dropped a last frame that it could not account for, and node 4 could not tell where its log had ended. Either pair may have committed an entry that is gone, so the group is `LOST`, and waits for `force`.
[repair.md](../../crates/core/replication/repair.md#limits) states that limit. The storm allows one disk to lose its end, but surveys the disks only after the power loss, so it does not count the torn one.
The system could do better only with a record of the log's end that survives such damage. The checker is unchanged, and still fails both seeds.

**A program that attached to a history's last moment.** The root was forced on at node 1 while the others were down, and node 1 died before any had heard. The others came back and went on with the former history.
Then node 1 started, and a new program at the same instant. Node 0 showed it a view of the former history, which bound it to that. Node 1's history then took over, [as it may](../../crates/core/replication/recovery.md#what-no-rule-can-tell), and every node turned the program away.
The cluster was whole, and only that program was not served. It had never had an epoch, so it held nothing of the former history, and could safely have followed.
The remedy is to bind a program at its first epoch, and not at its first view. That changes the client and the transport's greeting, which keep histories apart, so it is left open. Until then such a program must attach again.
