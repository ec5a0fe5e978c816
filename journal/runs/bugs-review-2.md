# A second round of reviews

Each area was read in order to break it. Every fault below was staged in a test before it was fixed.

## Identity, membership and `force`
The tests are in `testing/sim/tests/suite/identity.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A force that failed undid all that its home did afterwards.** The survivor obeyed and fell silent before the root heard. The other two came back and went on. Whenever the survivor returned, its later generation voided them. | The tests forced either a lost home, which cannot go on, or a led one, whose survivor disobeys. | A leader that sees an order against it commits an entry, and the root then withdraws the order. A probe voids nobody, and an account does only if a view as new shows no such order. |
| **Two woken twins recovered with a third replica whose log admitted their successors,** and a write was lost. | The model refuses a voter by the candidate's log. The code looked only at views, and no test had two twins. | `Members` has the version of the view under which it was logged, and the winner waits for one as new. |
| **One old disk made a second root, where the root had grown onto nodes that were once removed.** The lone voter did not ask those, and took the highest numbers for the newest nodes. | Every test grew a cluster by new nodes. | The note says which nodes are removed. Only a node that has never run is not waited for. |
| **So it did with the last voter to leave,** which had noted the order to grow but not its own demotion. The model found this one. | No test grew a root while it was shrinking. | A lone root grows only when the others have noted its present members. |
| A lone root never got a leader, if a former member restarted between its vote and the answer. It was in the term already, and only members' terms could spoil a campaign. | It takes a former member, which keeps a term, and a restart within one round trip. | The terms of all who must vote count. |
| `force --root` left a home that had just been forced with one replica for good. | `salvage` was thought of only for a member too many. | It fills up from the nodes that were wanted. |

For the first we tried nothing simpler, since each simpler rule loses data on paper. Withdrawing at any report of a leader drops the survivor on the word of
one that may have lost its majority. Voiding the old replicas at the order drops them for a survivor that may never obey.

Left as it is: a forced *root* that falls silent before anybody hears of it takes over whenever it returns. Nobody stands above the root to withdraw that order.

## Identity: a second reading
The tests are in the same file.

| what | why it was missed | fix |
|---|---|---|
| **A note that could not be written counted as written.** A lone root grew, the other node restarted without its note, and one old disk made a second root. | The root took a node's view for its note, and in the simulator a note could not fail. | The driver confirms each note, and a report says up to which view it has. |
| **Two emptied disks lost a write in silence as a fourth voter joined,** where the home should be `LOST`. The former voters had committed it together with the change, and the other two had only the change. | The model found it, and it was left as a limit. | A leader appends nothing behind an uncommitted change of voters. |
| **One old disk made a second root, where the root was sent on while it shrank to one voter.** The notes showed the view's last members, but the last demotion was already in the log, and the demoted node never heard that it had committed. | The earlier fix covered growing, which waits for a move to end. Evacuating does not wait, and the model leaves out a move that is redirected. | A root that is shrinking onto its leader finishes that first. |
| A home that had moved was not reported as lost when every copy was gone, but waited for good. An empty replica knows only the members from `init`, and asked those. | The tests emptied only homes that had never moved. | A home is also lost if all its hosts answer, and no log reaches its last change of members. |

The model's cure for the second was to count whole disks among the former voters too. That needs the former voters in each entry, and a rule for when to
stop counting them. Holding entries back needs neither, and costs one more commit's wait for each change of voters. The model holds with it and fails without.
A busy leader accepts prepares in mid-round, and those name the present voters as their quorum, so it appends them before the change. That was found by reading, and is only asserted.

No test had restarted a voter in a group of four, which every move passes through. Three now do, and found nothing.

The forced root that nobody heard of is still left as it is. Refusing a branch while one's own root is alive would let a clock decide, and split the nodes
between two histories. Having the old root disown it would undo a `force` that programs may have used. A test shows that no write is lost when it takes
over, even if every home has moved to nodes that it never knew. `force` now names the node that may have obeyed, and says what to do with it.

## Identity: a third reading
The tests are in the same file, and in the node's `note.rs`.

| what | why it was missed | fix |
|---|---|---|
| **One old disk and one partition made a second root, where the root was sent on as it began to grow.** Its learners were cut off with the old nodes, and it was repaired onto nodes that none of those had heard of. | The wait for the notes was in the planner, and asked whether one replica was *wanted*. Here three were, and one voted. | The root's leader waits for the notes at the step that matters: the promotion of its second voter. |
| **A lone root went on from an old disk, and gave out epochs again,** though the node that voted for it had a later view. That is outside the assumptions, and we got no wrong read from it. | Only homes compared the voters' views. | A root whose best log does not lead to every voter's view is `LOST`. `force` then goes on from what the nodes know. |
| A damaged note counted as an empty one, so beside a lone root's old disk it would have allowed a second root. We staged only the loss of the note. | It was known. | The note has a copy. |
| `force` said "Done" once a home's survivor was elected, some 15 ms before the root had heard. A program that attached in between was refused for good. | It looks every 100 ms. `a_write_after_a_second_force_outlives_the_return_of_the_first_survivor` met it in two runs of five, on a busy machine. | It waits until the root shows the order as carried out, or the home serves. |

The first is the sixth of its family, and three fixes before it had each added a case to the planner. But the planner only says what is wanted, and a wish can be changed while
the members are anywhere on their way. The promotion is one place, and every way from one voter to two passes it. The planner's wait remains, though safety should no longer need it
unless the root was forced on: our first try left such a root with one voter until its dead nodes were removed, so it now waits only for those that it hears.

Not tried: giving a cluster of two nodes a root of two. Only a single node would then have a lone root, and most of these rules could go. The price is that
with one replica of each home, the second node's absence would stop everything.

For the note we weighed refusing to vote with a damaged one. A pair would then need `force` after a power loss and one bad block.

## Identity: a fourth reading
The tests are in the same file.

| what | why it was missed | fix |
|---|---|---|
| **One old disk and one partition made a second root, where the other of two nodes was being replaced.** It was cut off and never heard of the order. The lone root grew without its note, and the old disk asked nobody else. | The root waited for the nodes that *stay*, but an old disk asks those that stayed *then*. The storms gave no orders where homes had two replicas, just because the root could become lone. | Two nodes that both hold each home both hold the root. A root that is still lone waits for draining nodes too. The storms now give those orders. |

That was the seventh of its family, so we took the lone root away wherever the data has a second copy. The price that the last reading feared
is paid only with one replica of each home, and such a cluster keeps its lone root. A pair cannot take a third voter without the log of both, so Raft's own
entries do what the notes did. It also bears an old or empty disk of either node, which used to cost a `force` or repeat stamps. If one of the two is gone for good,
the root must now be forced on as well as the homes. The cluster's id seals the root's first place, so a file that was written earlier for two nodes and two replicas
is refused, and such a cluster moves by backup and restore.

The rules for a lone root remain, for `--replicas 1` and for `force`. Their tests now have one replica of each home. We took out seven of those rules, alone and in
combinations, and the same tests failed as with two replicas. That also showed two tests which had passed without their own fix since the third reading, because a later view gave the
old disk away first. They now run a second time, with nodes that restart and so have no view.

Reproduced and left: a disk from when its node was the only one makes a second root beside the grown one, with no partition. It has nobody to ask, and
cannot wait for removed nodes, which may be gone. That takes `--replicas 1`. A lone root whose old disk has the same view as the other node goes on unnoticed too, and we got no wrong read from that.

Read without a finding: the two files of the note, the bound on the view's version, and the wait of `force`. No crash in 120, at any moment of a change of view, left a lone root `LOST`.

## Identity: a fifth reading
The tests are in the same file, and in the transport's `cluster_file.rs`.

| what | why it was missed | fix |
|---|---|---|
| **One old disk and one partition made a second root, in a cluster of two nodes and one replica whose root had once been forced on.** After a restart, the lone root took a node that it had not yet heard from for one that the `force` had given up, and grew without its note. | The exception looked at the history, which stays forced for good. No test restarted a forced root before it grew. | It holds only in the term that `force` won. |
| A file written for two nodes and two replicas before their root became a pair was refused as *edited*. One of version 1 was always refused for its version. | It was known. | The former seal is recognised, and the message says how to upgrade. |

The price of the first: a forced root that restarts before it has a second voter waits for dead draining nodes, as any lone root does, until their homes are forced on and they are removed.

Reproduced and left: a node that holds nothing is removed while it is cut off, the lone root grows, and its old disk asks only that node. Waiting for a removed node's note would keep the root
lone for good if the node is dead. It takes `--replicas 1`, and the third assumption of `docs/reference/guarantees.md` excludes it. `crates/core/replication/recovery.md` now lists it.

A draining node can miss the view in which it would note that removed nodes are back. That does no harm, because the root waits for its note of the members. Only a direct
assertion had guarded that part of the note, and a staged test now does.

The fourth reading's tests were checked against the ones that they replaced, with 13 rules taken out in 24 ways. Whatever failed an old test failed its successor, and some
mutants failed only a successor. On real processes the lone root's test still fails when the voter asks nobody. Its value is now written before the root grows, so only
the pair's test, and the simulator's, show that a later write survives.

## Identity: a sixth reading
The tests are in the same file.

| what | why it was missed | fix |
|---|---|---|
| **Twins that slept through `force --root` replaced their successors, and a home that was never forced on lost a write.** A process forgot its registration when it took a later history. It registered as if it had just started, so each twin became an old disk. | No test had both a twin and a forced root. | A process remembers its last registration in any history, and ends when a view shows another process after that. |
| **Such a twin voted in the root's recovery election as an empty disk,** though the others knew its successor. With one old disk, the root forgot an epoch. | The same. | Its account carries that registration too. |

A forced root's versions leap, so those of both histories are in one order. But it may register the same process again, so a later version alone no longer shows a successor.
The transport's greeting still carries only a registration in the present history. It lets such a twin in, and the first view ends it.

Left: if a forced root has forgotten both processes of a node, nothing orders them. The first to report now stays, where it was the last. A twin is more often the one that comes late.

Read without a finding, and not staged: the fifth reading's fix; a pair that grows to three voters and shrinks again, with an old or empty disk at each step; admissions among
four and five voters; a node that is removed and added again without a restart; two orders to force one home. Cells were not read.

On real processes, `a_lone_root_that_has_grown_is_not_revived_by_its_first_directory` failed in 3 runs of 23 on a busy machine, once without this fix. Its last read found home 2 unavailable.
In the two failures whose logs we kept, the directory had been copied while the write was only prepared there, and in none of 15 passing runs. That is an old disk of a home with one replica, which
the assumptions exclude. We suppose that the other homes had dropped their record of the commit, but did not trace it. The test now waits for the write to be decided before it takes the copy.

## Identity: a seventh reading
The tests are in `testing/sim/tests/suite/forced.rs`.

| what | why it was missed | fix |
|---|---|---|
| **After a second `force --root`, a returning home took back a slot that had been written, even after every order.** Another forced home had served the slot while the first was `LOST`. The second order put the map in doubt again, and in doubt the root asked nobody, as if nobody could have served. | No test of a lost move forced the root twice. | The root skips the question only if the map has been in doubt ever since the forcing that lost the move. |
| **The same for a write between the two orders.** "Written since" went by the last one. | The same. | The root keeps the time of each forcing, and goes by the first after the move. |

The root's state changed, so the disk format is now 4 and the wire version 8. Taking the time from the generation alone would have saved that, but stamps pass one leap within hours, and old writes would count as new.

Left, by reading: if the second order's copy of the root is from before the first doubt ended, the root cannot know that anybody served the slot. Writes from between the two orders then go. They are from before a `force`.

The lone root's blocked read is now traced, in the simulator. A home of one replica comes back with a disk on which a try is only prepared. It asks the other participant, which has since seen that home's mark pass the try,
and has dropped the commit. That one keeps silent, since "aborted" would leave half a section. With a copy from after the decision the read succeeds.

Read without a finding: the sixth reading's fix, with a root that has forgotten one process of a node or none; `may_hold_strays` across two forcings of a home or of the root.

## Identity: an eighth reading
Five readings had each found one more way to lose a write among moved slots and `force`, all without a search. So this one began with a simulator mode, `--forces`.
Its seeds take replicas down, move slots, leave those replicas as the survivors, and force groups on in any order, while sections run. Homes stay away, leaders and twins
sleep through orders, and the root is often lost again while it deals with one. A ledger judges every read. The staged tests are in `testing/sim/tests/suite/forced.rs`.

| what | found by | fix |
|---|---|---|
| **A forced root gave a slot to a home that had never had it, and a home that was never forced on lost all its writes there.** After any `force`, every home logs each new entry of the map, and a bystander's record looked like "gave it away, and dropped the pages". If the root then lost that entry, and the real holder had not logged it yet, the bystander had the latest claim. | Reading, and one seed in 3,900. | The record names the home that the slot went to, and the slot goes there. That replaces the rule which paired an arriving slot with a purged one. |
| **A root that was forced on again from an empty log took back a slot that was written after every order.** Its log knew of no earlier forcing, so it took the doubt to be as old as the lost move, and asked nobody. Its salvaged view did know, so the home had gone on serving. | Reading. | The present home is asked unless it cannot have served: the doubt holds that very home back, or it knows that the slot is gone. |
| **The same if the second root had forgotten a contest,** whose result the losing home had not heard either. | Reading. | The same. |
| A slot was never served again. It had left a home and was on its way back, when the root and the other home lost both moves. The first home waited for the rest of the shipment. | One seed in 800. | Once every home is heard and none knows better, the slot stays where the map has it. |

The disk format is now 6, and the wire version 12. We weighed asking the present home always. That is one rule less, but an intact home would then stop for each move that the root has lost.

With earlier fixes taken out, the mode failed as follows. It was made harsher in between, and the first version found only the zero.

| without the fix for | seeds with a wrong answer |
|---|---|
| a zero that finds no page | 3 of 700, in the first version |
| a home that was forced on just before the root | 11 of 900, in the second |
| a second forced root | 6 of 2,000, in the second |
| the three wrong answers above, together | 3 of 2,000, in the last |

With all fixes, 4,000 seeds of the last version passed. The mode's first 40 failures were its own: it judged a read before it had looked whether a `force` had just taken effect.

Left: the ledger lets a forced root lose any write to a slot that a forced home has had, so only the staged test guards a write from between two such orders. The mode adds and removes no nodes, puts back no old disks,
and has groups of three only. It stops the programs at each `force`, as the operator is told to.

## Identity: a ninth reading
The test is in `testing/sim/tests/suite/forced.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A deposed leader said that a contested slot was unwritten, and a write from after every order was lost.** It had been paused, and woke up to its followers' old answers. Its successor had written the slot, and its reports did not reach the root. | The root's check of the term only stops a leader whose successor it knows. `--forces` cuts no links, so the root always knew. | The leader commits an entry after it has stopped, and answers only then. |

A wrong guess: that the stop must be in the home's state, because a successor with an old view would serve again. Staged, the successor waited for a view as new as its first stamp. So the disk format stays.

The ledger of `--forces` let two kinds of loss pass, and no longer does. With it and the fix, 1,500 seeds passed.

- A section that zeroed a word excused its own read of zero, which is how a lost page reads. A quarter of the writes are zeroes.
- A forced home excused the loss of a slot that had left it, or had only been ordered there, though the root was intact.

Left in the ledger: it does not know what a survivor's log held, so a forced home may lose all its slots' writes. It hears of a home's `force` up to 20 ms late, and excuses a write from in between.
After a forced root, a `LOST` home excuses a loss before it is forced on. A read does not narrow what later reads may find. Each section uses one word, and the mode cuts no links.

Suspected by reading, and not staged:

- A home that has just given a contested slot on answers "never written", and relies on the root to log that move first. The root puts that off if the move's time is above its ceiling.
- During a contest, a root's new leader settles other slots without the word of a `LOST` home. If that home's disks then come back, it was never forced on, and yet may have lost a slot to a former home's kept pages.

## Identity: a tenth reading
It staged the ninth one's two suspicions, and both lost an acknowledged write. The tests are in `testing/sim/tests/suite/forced.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A home that had just given a contested slot on said "never written", and a write from after every order was lost.** The move's time was above the root's ceiling, so the root settled the contest first. To get there, the test has a confused program put the home's clock ahead, and loses the home's reports. | In the test of a slot that moves on, the move's time was below the ceiling. `--forces` has no confused programs. | The home answers from the pages that it has kept. The order in the root's log no longer matters. |
| **A slot that only intact homes had had went back to its former home's old pages.** Its present home was `LOST` for a while, as when volumes do not mount, and the root changed leaders during a contest for another slot. | An open contest lifted the rule that all homes must be heard, and did so for every slot. In no test did a `LOST` home get its disks back. | Nothing is settled until all are heard. The contest is called off, so that its home serves meanwhile. |

The second fix has a price. If the map is also still in doubt from `force --root`, the contest stays open, and its home waits with the forced ones until the `LOST` home is back or forced on. No test stages that.

The stricter ledger of `--forces` allows nothing that the former one refused. The changed `WAIT` case of `calls.c` checks executors as before, but no longer needed any run that had waited to commit.
The test now demands that too, while the line is still quiet.

Left: `--forces` still gives no `LOST` home its disks back, so only the staged test guards the second row.

## Identity: an eleventh reading
The tests are in `testing/sim/tests/suite/forced.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A slot that only intact homes had had went back to its former home's old pages.** A forced root had missed its move, and both homes were away or `LOST`. The operator ordered it from the former home to a third, and then forced the third on. Calling that move off made a new entry in the map, which outranked the real holder's claim. | The rule took a move that this root had ordered to begin where the slot was. No staged test ordered a move by a wrong map. | A root that was ever forced on makes no entry when it calls a move off. It finds the slot as it does any stray. |

The price: under such a root, a slot that was given and then called off waits until every home is heard, and so do zeroes at its home. Refusing moves while the map is in doubt
would not do, since the doubt ends when both homes are `LOST`. The second test is that case. With the fix, 2,000 seeds of `--forces` passed.

Read without a finding, and not staged: the fixes of the ninth and tenth readings, with a contest that is called off and reopened, or that a second forced root finds open;
and replication's `admission.rs`, `force.rs`, `membership.rs` and `recovery.rs`. Restores and ordinary elections were not read.

The assertion that the tenth reading added to `calls.c` is sound: the body ran once, waited and committed. It only adds to the test.

## Identity: a twelfth reading
The test is in `testing/sim/tests/suite/forced.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A forced root ended a move that had been called off, and a slot that only an intact home had served read as zeros.** The old home had given the slot up, and the new one was forced on without its pages. The root's copy was from before that, and it heard the old home's "given" first. | The rules for a forced root distrust its map, but took its open moves as they stood. No staged test had the root forget a move's calling off. | A move from before the root's forcing ends only once the new home's leader has reported. If that home was forced on, the move is called off again. |

The price: such a move waits while its new home is away, which could not have served the slot anyway. With the fix, 1,000 seeds of `--forces` passed.

Read without a finding, and not staged: the eleventh reading's fix, the view's rules for restores, `election.rs`, and the root's `members.rs`, `supervisor.rs` and `issuer.rs`.
Suspected, and not staged: a restore writes everything and dies before it opens the cluster, and a home is then forced on without some of those pages. Run again, the restore finds its
own note that all is written, and only opens the cluster. The loss is `force`'s, but the backup could have made it good.

**What would end this family.** Each of these losses comes from a root that acts on part of what the homes know, and mixes it with a map that it cannot trust. A simpler forced root would keep
neither its map nor its open moves. It would stop every home under a new generation, collect each one's whole table of ownership with the time of each slot's last write, and log one new map, which is a pure function of those tables.
A `LOST` home would have to be forced on or given up for good first, so that none comes back with a claim. That removes contests, held-back homes and the rules about the order of reports.
It costs a pause of the intact homes, for as long as any home is away. Either design should be model-checked: one slot, three homes, three moves, two forcings of the root and two of homes, each from any prefix of its log,
with reports delayed at will and the [invariant](../../crates/core/replication/recovery.md#forcing) as the property. One loss of the tenth reading needs a second slot. Both were built afterwards: see [forced-root.md](../decisions/forced-root.md).

## Identity: a thirteenth reading
It found no wrong answer, and staged nothing. It read replication's `admission.rs`, `membership.rs`, `election.rs` and `recovery.rs`, and the node's `hosting.rs` and `identity.rs`, beside the model. It tried on paper:
a node that returns to a home which it had left, with its replica or without; a late vote of a node without a replica; members that shrink, or a log that grows by a loose entry, during a campaign; and a registration that arrives late.
Forced roots and damaged logs were not read.

A campaign noticed a change of its voters only by their number. We found no way to exploit that, and it now compares them. The freezes that the reading met are in [absentees](../decisions/absentees.md) and [planner](../decisions/planner.md).

## Outcomes, copies and restores
The tests are in `testing/sim/tests/suite/{doubts,restores}.rs`, `home/outcomes.rs` and `backup/restore.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A witness that was forced on said "it did not commit" of a try that had returned `HF_OK`,** and whose writes stood at another home. | No test asked about a try from before a `force`. | The view keeps the next epoch at each home's last force. For earlier epochs that witness says "forgotten" in place of "no". |
| **A forced root called a restore unfinished that had ended long ago.** Running it again, as `status` advises, zeroed everything that was committed since. And the other way round, it opened a half-restored cluster. | `salvage` took the newest view in any node's memory, and no test restarted the nodes first. Only the second direction was known. | Every node notes the mark on its disk, with its version, and `force` takes the latest. A restore also notes in the space that it has written everything, so a later run only opens the cluster, whatever the root says. |
| **A fenced program's last tries were forgotten after 150 s, not a day,** if it was cut off from the root together with their witness. | The test cut off the program alone, and the witness knew of the fence. Before acknowledgements had a message of their own they went with prepares, which need the root. | The coordinator counts the 150 s only up to the root's last answer. |
| A try that never reached its witness became "forgotten" for a live owner, after a day and 16,384 epochs. | It was known, and taken for the price of bounded memory. | [Every bound is kept](../decisions/outcomes-in-doubt.md#what-cannot-be-had), packed. |
| The commit model no longer forgot an undecided try, which a copy's acknowledgement can bring about. | Acknowledgements and copies were built at the same time. | A scope with `copies` forgets at any time, as the model did before. It holds. |

Letting the owner read "forgotten" as "no" would have needed no memory. But a snapshot that is resumed with a prepare under way looks just like an owner that was paused, and its try may have committed.

Left as they are: a forced root still opens a half-restored cluster if no node that answers has heard of the restore. And 16 MiB in single bytes, each on a page of its own, pack into
160 MiB, so such a try would have to reach a home in several messages.

### A second reading
| what | why it was missed | fix |
|---|---|---|
| **A copy of a program spoke under the original's name, and got its answers,** through a spare connection that it dialled for their lossy link. Their requests have the same numbers. | Spares are older than names, and the simulator has none. The tests of copies dialled only links. | A compute node [uses a spare only once it has heard the link since](../decisions/copies.md#who-is-speaking). |
| `restart` ordered nothing if one of its nodes was in a restart already, and then said "Done". After an upgrade the others still ran the old program. | Running it again is how one watches, and the tests named the same nodes both times. | The view lists the nodes of the restart that is under way. The others join it. |
| A restore from a pipe closed the cluster, and only then found that it could not read the file again. | Every test restored a plain file. | It rewinds first. |
| While the root was silent, a program's marks of ended tries piled up, one for each witness every 10 s. | It came with the fix above for a fence that nobody has heard of, whose test lasts 200 s. | Of the marks that are old enough, only the last is kept. |

The bounds of ended epochs still add up. [We measured them](../decisions/outcomes-in-doubt.md#what-cannot-be-had), and found no bounded form that keeps the promise.

### A third reading of outcomes and copies
The tests are in `testing/sim/tests/suite/copies.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A copy of a program asked `hf_outcome` about its own try, which had failed or was still open, and was told of the other copy's commit.** | Answers were put right only after `HF_UNKNOWN`, and the copies in the tests asked only then. | The coordinator keeps a bit for each try that failed, and looks at those that are under way. The question goes to the lane that had the epoch. |
| Two copies went on sharing an epoch if the original had made a connection since the snapshot, for as long as lay between the two. The copy's beats looked like late ones. | In the simulator's beats, only a copy ever changed its name. | A beat also says what time its sender knew. No one process knows a later time at an earlier beat. |

For the first we weighed a list of the last few thousand failures, which would be wrong again for a program that asks late, and noting only the ids that the program has taken, which misses one that takes its id after the commit has failed.
For the second, the root could keep every interval, but would lose them with its leader. Copies in a cluster where nobody has taken a stamp since that connection are found out at the first stamp.

Left as it is: both copies' tries have one id, so a copy that reads the other's id from the space, and has a failed try of its own under it, is told of its own.

### A fourth reading of outcomes and copies
| what | why it was missed | fix |
|---|---|---|
| **A copy that asked about its own failed try five minutes later was told of the other copy's commit.** It had dropped the bit, counting on the witness to have forgotten by then. But the word that lets a witness forget is sent just once by an idle program, and may be lost. | The bit's life was tested by itself, and no copy asked late. | Where it drops a bit, the coordinator notes which tries have expired, and says "forgotten" itself. |

Keeping the bits for longer would only move the fault. A bound on the serials would be smaller than the set of expired tries, but would forget a try that was open for long and has just committed.

New tests ask about an id while its commit is under way, with and without a copy, and check that a question goes through the lane that made the try. They found nothing.

Our first fix counted an ended epoch's two days from its oldest bit. After an outage of the root as long as that, a fence would have made it forget the epoch's last tries at once. They count from when the epoch was last live.

We also read the packed ledgers, the times in beats, the order of a lane's notes and requests, repeated prepares of a copy, and the stages of a restore, and found no wrong answer.

It did find a wrongful "forgotten". A Rust program that drops the future of a commit sees `Error::Unknown`, but the commit went on, and was acknowledged if it ended in time.
Every test of doubt had lost the answer in the network, never inside the process. Now a commit is acknowledged only once its try has received the result. The price is a gap,
of a few bytes, for each cancelled commit whose id was taken and never asked about.

### A fifth reading of outcomes and copies
It went over the fourth one's two fixes. Each was right by itself, and the second broke what the first relied on. All three faults need a Rust future that is dropped, or not polled for minutes, or a thread that stands still as long.

| what | why it was missed | fix |
|---|---|---|
| **A copy whose commit had failed, and which had not looked at the result for five minutes, was told of the other copy's commit.** The bit of its loss was dropped on time. But the try was not acknowledged, so it had not expired either. | A loss and its acknowledgement had always come together. No test had both a copy and a dropped future. | The loss waits for the try's receipt too, and counts meanwhile. |
| A commit whose future was dropped became "forgotten" to its owner two days after a fence, with the losses of its epoch. | The same: only tries that had ended as unknown were spared. | So are those that have not had their results. |
| A program in doubt that dropped the future of its *question* was told "forgotten" 150 s later. | The doubt ended when the coordinator had the answer. | It ends when the program has it. |

Left as it is, by reading: a receipt does not wake its lane, so a program that exits without detaching just after a commit now leaves that try unacknowledged for good, as a crash does.

### A sixth reading of outcomes and copies
| what | why it was missed | fix |
|---|---|---|
| **A copy in doubt was told of the other copy's commit,** if two of its threads asked, one just before the witness forgot and one just after, and the answers crossed. "Forgotten" had ended the doubt, and with it went the tag that tells the two tries apart. | No test asked two questions about one id at once. | Only "committed" or "aborted" ends a doubt. A try in doubt that is forgotten, which takes a copy or a `force`, stays a gap for as long as its process lives. |

We followed a dropped commit through the admission queue, a fence, `retry` and the end of its try, and a late receipt through the expiry of losses, and found nothing there. Restores were not read again.

Left as it is, by reading: if a commit's future and its try are dropped with the id never taken, and the commit then ends as unknown, the try stays a gap though nobody can ask about it. That costs a few bytes, and no answer.

### A seventh reading of outcomes and copies
| what | why it was missed | fix |
|---|---|---|
| **A copy in doubt was told of the other copy's commit,** if one of its threads had asked about the id before any had drawn it, and took the answer only after another's try under that id had ended as unknown. That old answer ended the doubt. | Every test asked about an id after it was drawn. | Only an answer about an id that has been drawn ends a doubt. |

That is the fifth such fault in five readings, and they have one cause. The coordinator believed the witness unless its own records knew better, so each lapse in them was a wrong answer.
Now it believes "committed", for an id that it has drawn, only with evidence: a bit set when it saw that commit succeed, or a tag that matches. A lapse then gives "forgotten".
The bits of successes are kept like those of losses, and each epoch's counters for two days, to tell which ids were drawn.

Reading "committed" from the acknowledged tries that have no loss would need no new bits, but it is the same argument from absence. The price, by arithmetic, is about 130 bytes for
512 commits, for five minutes: 19 MB at 250,000 sections/s. An ended epoch keeps its last five minutes for two days. The serials that have expired no longer decide any answer that the counters would not, and could go.

Left as it is, by reading: the evidence belongs to an attachment. A copy that detaches, attaches again and then asks is a third program.

### An eighth reading of outcomes and copies
We found no wrong answer. We followed the counters through a change of map and a fence, a try that takes an id and writes nothing, and the order in which the three records expire.

The serials that had expired are gone from the coordinator. Each of them was below its counter, and an epoch's counters expire no later than the bits of any later epoch.

Runs of consecutive serials would not bound the successes better, since every lost try ends a run. For five minutes at 250,000 tries/s, with losses at random:

| tries lost | bits, as allocated by a map of the same shape | runs, at only 16 bytes each and with no time |
|---|---|---|
| none | 24 MB | 0 |
| 0.1% | 24 MB | 1.2 MB |
| 1% | 24 MB | 12 MB |
| 10% | 24 MB | 108 MB |
| 30% | 24 MB | 252 MB |

So the bits stay. Losses take as much again once most blocks have one. Left as it is: each fence keeps that much for two days, and nothing caps the sum. It is a third of a byte for each try, in each of the two sets.

## Time, fences and moves
The models leave out forced groups, and the seeds that force one either move no slots or check no data afterwards. All but the last two faults lay there. The tests are in `forced.rs` and `fences.rs`, in `testing/sim/tests/suite`.

| what | why it was missed | fix |
|---|---|---|
| **A leader whose log had been given up ended a move.** It woke and reported the slot as given, while the forced survivor was shipping it again. The new home took half a shipment, and lost a write from after the force. | We had listed `given` as a fact, since it comes from an applied log. After `force` it is none. | Forcing a home calls off the moves to and from it, in the same change of the view. The slot stays where its pages are. |
| **An intact home gave a slot to a forced one that had lost its pages.** They had all been acknowledged, and only a try in doubt held the slot back, which the force then settled. | A shipment started over only if a part went unanswered. | The same. |
| **A forced root gave a slot back to the home that had dropped its pages,** though the home that it was given to had them all. | The test lost power before the old home could purge. | A home also reports a slot that is arriving, which counts if the other home has given and purged it. |
| **A forced root took a slot from the home that held it.** That home had slept, and by its old view it had no strays to report. | In every test all nodes restarted, and so had no view. | Strays count only from a leader that has a view of this history and has committed a ceiling in it. |
| **A forced home acknowledged writes to a slot that was then found elsewhere.** It and the forced root had lost the same move, as replicas on one machine will. | The test touched the slot only when the cluster was whole again. | Such a home serves nothing until the root has heard from every home. Intact homes do not wait. At first it waited for lost homes too, which an older test rightly refused. |
| **A forced root issued stamps from before an intact home's last write,** and a reader got the old value. It leapt 2^32 stamps, which is now only 32,768 fences. | The leap was sized before fences skipped stamps. | Each node notes the time, to within 2^31 stamps, and the root leaps from the latest that the operator can reach. |
| **A program that waited for a change saw a dead program's write arrive,** any time after its fence, at a home that could not hear the root. | We argued that whoever looks raises the home's clock. A watch did not. | It carries the watcher's latest time. |
| Programs that die, or exit without leaving, could use up the stamps in under two years: 40 leaps a second. | Only leavers were batched. | Silent programs are fenced in four batches a second at most. |

For the first two we weighed checking the reporter's generation at the root. That leaves the second, where the reporter is intact and its view may be a pulse behind.

Left as it is: a forced root knows no later time than the nodes that the operator reached, and it finds lost slots only once every home serves. So forcing a lost home could still take back a slot that another forced home had served meanwhile. The next reading took up both.

## Time, fences and moves: a second reading
The tests are in `fences.rs` and `forced.rs`. Only the last two need `force`.

| what | why it was missed | fix |
|---|---|---|
| **A home that heard from nobody accepted a dead program's prepare at any later time,** against the 5 s of P3. | It was known, and excused because no committed section can tell. Every test read the word first. | [It asks the coordinator of an old prepare for a sign of life](../decisions/fences.md#a-home-that-hears-from-nobody). |
| **A process saw the aftermath of a fence in one try, found the word unchanged in the next, and then the fenced write arrived.** | A try kept what its reads had told it of the time to itself, and each lane had a time of its own. The oracle judges commits. | All of a process's reads carry the latest stamp that any of its tries or lanes has met. |
| An idle home that had not heard the root through 1.5 days of constant fences took every stamp for a wild one, and refused all sections. | The bound was sized before fences skipped stamps. | It grows with the time since the root was heard. |
| **Forcing a lost home took back a slot that another forced home had served meanwhile,** and lost a write from after that force. | It was known, and left. | The root first has the present home stop, and say whether the slot was written since. If so it stays. |
| **A root that was forced on from stale nodes alone issued low stamps, and an intact home showed an old value at one.** | It was known, and left. The test's wiped nodes had kept their notes. | A home reads no past below its horizon, except for a listed reader. The section retries until the root has heard the home's time. |

For the slot we weighed always keeping the served copy. An operator who forces the groups one after another would then lose all that was written to it at the lost home, though nobody had touched it since.

Still possible after such a `force`, by reading and not staged: a deposed leader of the present home may say that the slot is unwritten, if the root has not heard of its successor. And until a stale root has heard any
intact home, a reader at a freshly started home can miss a commit whose time came from an intact one.

Left as it is: a writing try reads before its stamp has come. So one that begins just after another program has *left*, in a process that knows of that only by some way outside the space, can
find a word unchanged that the leaver's last prepare changes within 2 s. That try cannot commit. Closing this would make every section's first read wait for the root.

## Time, fences and moves: a third reading
It went over the second one's fixes, and the cache, in which it found nothing. The tests are in `fences.rs` and `forced.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A program that had slept through its fence spoke up for its late prepare,** and a home that could not hear the root accepted it 20 s after the pause began. The leases still ordered it before the fence. | The coordinator vouched if any word of the root had *arrived* within a second, and old answers arrive when it wakes. The test's program was cut off, never paused. | It vouches only with a young stamp, which is dated by when it was asked for. |
| **After `force`, a section committed on a cached value that had since been overwritten.** Its slot had gone back to a lost home. The home that had served it meanwhile had not heard, and went on sending notices. | A contested home stopped reads and prepares. Until contests, no home had subscribers while it waited for the map. The tests read from fresh programs, with empty caches. | It sends no notices either. |
| Every decision at a home searched all the held prepares of all coordinators, and a dead one's stay for 30 s. | Seen by reading, and not measured. | It searches only its sender's. |

Left as it is, by reading: where the round trip between a program and a home stays above 2 s, no echo is ever young, so the program commits nothing there.

## Time, fences and moves: a fourth reading
It found nothing in the third one's fixes, and each of their two tests fails without its fix. One fault needs `force` of the root and of two homes.

| what | why it was missed | fix |
|---|---|---|
| **Forcing a lost home undid a committed zero.** The home that served the slot meanwhile had no page in the range, so the zero left no trace. It called the slot unwritten, and the lost home's bytes came back. | "Written since" goes by the pages' times, and the tests wrote words. Everywhere else, zeroing an absent page changes nothing. | A zero leaves the record of an emptied page in each slot that it covers. |
| The test of a forced root's leap passed without the leap. | It judged by a read, and the second reading made homes refuse low stamps. | Another test looks at the stamp. |

A time for each slot would have been neater than those records, but is a new disk format. Their price: a zero of memory that was never written can now cost a reader of that one page a retry, and
make a backup list the page, as any other zero does.

The older tests in `fences.rs`, which run without the homes' clocks, are as strict as they were: none of them has a prepare held, and every one that expects a refusal fails if leases are ignored.
Four staged tests elsewhere do have a prepare held, each a live program's. We also [mutated the leader's reads](../decisions/mutants.md#a-leaders-reads).

Left as it is, by reading: once a home has swept away the record of any page that was zeroed since the root was forced, all its slots count as written. A lost home's copy is then given up without need. The new records count too.

## Time, fences and moves: a fifth reading
It found no fault. We followed a zero's new records through checkpoints, moves, sweeps, backups and old versions. The tests of the forced root's leap, of the homes' horizon and of the zero fail once those fixes are taken out.

A new test contests a written slot that its present home has just given to a third. That home calls the slot unwritten, since it no longer holds it. The write survives because the same report ends the move, which ends the contest.

Still possible, by reading and not staged: the root puts off ending a move whose cut lies above its ceiling, and would then believe that answer. It keeps its ceiling eight steps ahead, and a cut lies a sixteenth of a step past a home's clock.

## The cache of lines
We found no way to a torn read or a lost update. The three faults lay in what a try may conclude without committing, and none needs `force`.
The tests are in the simulator's `fences.rs`, and in `sections/cache.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A valid free was refused as a double free,** in a try that was run by hand in a busy process, just after another process had allocated the block. Likewise `alloc_at` of a block that had just been freed. | The books came from the cache. `hf_run` confirms such an error, and no test passed a block between processes and freed it by hand. | The heap confirms the try's reads before it refuses, also for want of space. If they are old, the try gets a conflict. |
| **A busy process saw the aftermath of a fence, found a cached word unchanged, and then the fenced write arrived,** at a home that could not hear the root. It was still ordered before the fence. | A read closes its home by raising the clock, and a hit raises none. The oracle judges commits, and the fences' tests have idle processes, which believe no old notice. | A hit must reach the last time at which the stamps may have leapt. |
| **The same, where the aftermath itself came from the cache.** | Only a home's answer told the process of a later time. | A hit does too. |

For the second we weighed demanding the latest stamp, which few notices reach in a busy process, and a fixed distance in stamps, which a ceiling can undercut. The leases already say where no fence falls.

Followed by reading, without finding a fault: notices that are late, repeated, reordered or of a deposed leader; the filter of subscribers; lines that arrive after their change; lines kept by a commit, with adds, zeroes, parts of lines and
a failover or a move in between; gaps in the feed; the order of locks between a notice and a look-up; moving up by the cache; executors, whose runs never read it; and the bounds on memory.

Left as it is, since the interface says that a writing try's state is current only once it commits: a try may now begin on a state that is some milliseconds older than what its own process has seen in a read-only section, or got from a call.
A Rust body that panics on that, or a try by hand that gives up, is not confirmed. And a home that has subscribed 2^20 pages voids all its subscriptions at once, which costs only time.

### A second reading of the cache, and of fair waiting
Again we found no torn read and no lost update. Four faults broke what the documents say of a try that has not committed yet. None needs `force`, and no try that met one could have committed.
The tests are in the simulator's `calls/aftermath.rs` and `lines.rs`, and in `sections/cache.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A call's result showed the aftermath of a fence, its caller found a word unchanged, and then the fenced write arrived,** at a home that could not hear the root. | A result had no time. The first reading followed the ways in which bytes reach a try, and a result reaches the program. | The witness sends the time of its latest commit along, and the caller's reads carry it. |
| **A try missed its process's own call, or a commit whose outcome it had been told.** A deposed leader answered its reads, and sent the new notice that the cache demands. | The same. A stamp or a beat soon tells the time anyway, and the oracle asks only that a try's state was true once. | The same. |
| **A try got a cached line from before its process's own commit,** just after the slot had moved. Another coordinator had the old map, and the commit dropped the line only under its new home. | The test of own commits had one coordinator, and no move. | After such a commit, a hit must reach the move. |
| **An intact map was called damaged,** in a try that was run by hand in a busy process, whose cache still had what that memory held before. | The first reading's fix was the heap's alone. | Collections and roots confirm the try's reads before they refuse, as the heap does. |

We weighed having every try that follows a call wait for a stamp before it reads. That needs no new field in a message, but costs a round trip to the root.

Followed by reading, without finding a fault: the leaps against the root's leases; the opening prefetch and refused subscriptions; a queued round that ends without its answers; reads that are dismissed from a line, which still wait
for locks; fetching ahead from a deposed leader or a frozen slot; kept lines across a failover; and a feed that starts afresh. Claims, turns and places in line decide only who waits, and no span depends on them.

### A third reading of the cache
No torn read and no lost update. Three more ways for a try that cannot commit to see a line from before its process's own commit, all without `force`. The tests are in the simulator's `lines.rs`.
Each needs a process that hears late from the root, and the last two need the stamps to pass a deposed leader's ceiling within their leases: with real ceilings, three or more fences just before the failover.

| what | why it was missed | fix |
|---|---|---|
| **A slot moved away and back while a try was open,** so its old map was right again, and it committed. Another coordinator had the map in between. | The second reading's fix took the time of the move from the committer's map. | A commit under any map but the process's newest counts as a leap, and so does a new map. |
| **A deposed leader put the line into the cache afterwards.** The commit had made no note of a page that nobody had asked for, and fetching ahead carries no time. | A failover nearly always leaps past the leases, which hid it. | The first commit in each term of a home counts as a leap. |
| **A deposed leader's notice ended the doubt** after an outcome or a call. It had been asked for afterwards, but for a reader with an older stamp. | The second reading raised the time of the writing tries' asks only. | A notice ends doubts only if it reaches the latest time that the process has seen. |

We weighed one table of the process's latest commit to each line, which would need no reasoning about moves or terms. At three million written lines a second, its collisions would leave few hits.

The oracle had held only scribbles to their own compute node's scribbles. It now holds every try that does not commit, calls' runs in their callers too, to all that its process had been told of:
sections, calls and outcomes, through any coordinator that shares its cache.

### A fourth reading of the cache
No torn or stale read, and no lost update. One more way to look at a word after a fence without closing its home, with a test in `fences.rs`.

| what | why it was missed | fix |
|---|---|---|
| **An open try found a word unchanged after its process had seen the aftermath of a fence, and then the fenced write arrived,** at a home that could not hear the root. It was still ordered before the fence. The word had come earlier, as an extra or prefetched. | The first reading's rule was applied where a line leaves the cache, and these are at hand long before they are read. The tests began a new try after the fence. | No line joins a read set with a span that ends before the last leap. Moving up confirms all such lines in one round trip. |

The documents had said that any read closes its home. A second read of the same line and a read of an older snapshot never did, and they now say so.

Zeroes and sweeps that are carried out late had no test of their own against old versions and changes of leader. One now does that, and 30,000 of its seeds found nothing.
Followed by reading, without finding a fault: those chores against streams, moves and listings; zeroes that take no room in a prepare; the third reading's fixes; an executor's renewed holds; and the quicker failover,
since no span, ceiling or lease depends on a timer.

### A fifth reading of the cache
No torn or stale read, and no lost update. The executor had both halves of the fault that earlier readings found in tries. In each case the fenced write was still ordered before
its fence, and no caller could get a result that it contradicts, since a batch closes its homes before it commits. The tests are in `calls/aftermath.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A procedure saw the aftermath of a fence, a try in the executor's process found a word unchanged, and then the fenced write arrived,** at a home that could not hear the root. | An executor's lines come by a session, and not as answers to reads. The second reading followed the result to the caller. | A line that arrives tells the process of its time. |
| **A procedure found a word unchanged after its process had seen the aftermath, and then the fenced write arrived.** | The executor's time went on only for a new line or a sealed batch. A hold keeps the prepare out too, so only a shared line shows it. | No call runs until the executor's time has reached the last leap. That costs a round trip for each. |

The fourth reading's two exceptions narrow none of the promises. A try that reads a line again, or reads its snapshot, was open at the fence and is ordered before the fenced write, or fails.
To close the home for it could change nothing that it sees.

Followed by reading, without finding a fault: the relay's stamps, leases and pulses; claims, and the bytes and extras that answer a read in its turn; the crawler, the exploring of a busy line and the executor's index;
and the room beside tries in doubt.

### A sixth reading of the cache
No torn or stale read, no lost update and no call that ran twice. All three faults were in changes of the same day.

| what | why it was missed | fix |
|---|---|---|
| **A call came after its executor's process had seen the aftermath of a fence, found a word unchanged, and then the fenced write arrived.** The executor was still catching up with an earlier leap, and ran all that was ready once it had. As before, no result could reach a caller. | The tests had one leap. | A call also waits for the last leap that was known when it came. To wait always for the newest would starve a slow executor, so a call that was there before may still run once on older lines. |
| A first try's place in line lapsed 250 ms after a renewal, however late the machines were. | The home's bound on claims was applied to a try with none, whose bound is 0. Punctual machines get about as long anyway. | The bound applies only once a claim has been granted. |
| A procedure that hung kept its thread's raised priority after it had been left behind, where the process has the right to raise it. | The tests' hung procedures sleep. | The watcher lowers it again. |

Found by reading, and not staged: a call could wait for good for a recalled line that an unsent batch had made, if the line's session ended just then. Such calls are now woken.

Followed by reading, without finding a fault: every way by which bytes reach a try or a procedure (reads, extras, fetching ahead, own commits, pinned pages, hints, scans, sessions, results), the executor's queue, and the witness's rule.

## Plain pointers
The tests are in `plain_code.cpp` and `plain_refused.cpp`, under `crates/ffi/tests/programs/cpp`. Each fault gave a wrong result with no message.

| what | why it was missed | fix |
|---|---|---|
| **A static's initialiser kept what a failed try had seen,** even the address of a block in the space that was never allocated. One that set a variable of its function did so only in the failed try. | The first half was known, and written into the guide. | The program stops if the initialiser uses its function's variables, or reads memory that the try wrote, or calls unseen code that could. So twins now read globals through the runtime. |
| **Its temporaries were made for good, but their destruction was undone.** | GCC releases the guard before it destroys them. The tests' initialisers had no temporary with an effect. | The pass brackets those destructors, and they run for good too. |
| **With `-no-pie`, a call to a function with `target_clones` ran the twin of its resolver,** and returned an address. | To GCC such a function is an alias, and the table lists aliases. No test had one. | The table leaves it out, so the program stops. |
| **With `--icf=all`, a `HOLDFAST_PURE` function and an ordinary one with the same code were taken for each other.** | Every test linked with GNU ld, which folds nothing. | A pure function gets a no-op that no other has. One set of options links with gold. |
| **An object that a `HOLDFAST_PURE` function returned straight into older memory was not undone.** | The pass left such stores to the callee's twin. | The caller logs the place first. |
| A load or store in the space could change `errno`. We saw it only with a wrapper that sets it, though the library's system calls are free to. | The test looked at `errno` only before the first access. | The runtime puts it back after each call. |

For the statics we weighed two other ways on paper. Undoing the initialiser holds its guard until the commit, and a `HOLDFAST_PURE` function that needs the same static would
wait for ever. Stopping only if the try then fails would stop a program under load, and never in its tests. The variables are judged before the optimiser runs, since
it turns `x ? f(1) : f(2)` into two initialisers that use only constants.

Left as it is: a `HOLDFAST_PURE` function, and so also the initialiser of a global `thread_local`, can still read a variable that the try wrote. The guide forbids it, and nothing checks.

### A second reading
| what | why it was missed | fix |
|---|---|---|
| **An exception that was caught in a section was destroyed after the commit.** The section computed with a count or a `weak_ptr` that ordinary code would have seen drop, and committed that. A destructor that used the body's variables wrote into a dead frame. | The delay was in the guide, as if it were harmless. The tests' exceptions only freed memory. | The last handler runs the destructor's twin. Within a static's initialiser the library destroys it as usual. |
| **After a section in a shared library's constructor, `strcpy` or `std::map` was never undone again.** The executable, which held the runtime, had not yet listed its twins. So the stand-in's original was taken, and kept in the table. | No test ran a section before `main`, nor put the runtime before the library when linking. A missing twin is normal for other stand-ins. | The runtime lists its own module first, and stops if such a stand-in has no twin. |
| **A restart swallowed `pthread_cancel`.** A destructor met a conflict while the thread unwound, the next try committed, and the thread ran on. | No test cancelled a thread. | Cancellation waits for the section, as it does for `hf_run`. |
| The first reading's fix stopped ordinary statics: those from a clock, `getenv`, `std::random_device` or an error category. | Its tests were of what must stop. | `getenv` has a stand-in that reads the name through the runtime. The others depend on no write of a try, and are let through. |
| `std::list`'s `sort`, `swap` and `reverse` stopped the program, as did `strncat`, `frexpl`, `modfl` and `remquo`, against the guide. | The tests used the stand-ins that existed. | Stand-ins. |

**A wrong guess:** that the optimiser would merge a static's first value with the section's next store to it, as in `static long id = base; return ++id;`. It does not move stores past the guard's release.

### A third reading
| what | why it was missed | fix |
|---|---|---|
| **With `-flto`, a function was undone if only its caller's file had marked it `HOLDFAST_PURE`.** The link replaces a declaration with the definition. | The test had the opposite case, a mark on the definition alone. | The call takes the mark, and goes through a pointer that the inliner cannot follow. |
| **`realloc` lost a block's contents if the program had its own `malloc`.** It asked the C library's `malloc_usable_size`, which an allocator need not replace. | The tests replaced only `operator new`. | The program stops unless one module defines both. |
| **In a file with `-flto` that met the pass only at the link, nothing was exempted.** Its thread-local variables were made in each try. Its `operator new` was inlined and undone, and the program crashed. | The tests' foreign file had no `-flto`. | A twin that would make them stops the program, and such an allocator stops the link. |
| **With `-fno-threadsafe-statics`, a static was initialised in each try:** an id from a pure function was 4, not 1. | We know an initialiser by its lock, and no test had that flag. | The build stops. |
| **A restart swallowed a `pthread_exit` from a pure function,** just as it had swallowed `pthread_cancel`. | That fix was for the case, and not for forced unwinding. | Twins have a personality routine of their own, which stops the program before any destructor runs. |
| **A static `std::runtime_error` kept a message that a failed try had written.** | Its stand-in is not instrumented, and so read unseen. | It declares what it reads. |
| `realloc(p, 0)` returned a block, where the C library returns null. | No test tried it. | It returns null. |

Two trials found nothing: 4,000 random calls of the stand-ins for strings, numbers and containers against the libraries' own, and 600 random
sections that nest, throw, allocate and free, against a model and the heap's count of blocks.

### A fourth reading
| what | why it was missed | fix |
|---|---|---|
| **`delete` of an object with a virtual `HOLDFAST_PURE` destructor freed it in each try,** and the program crashed. GCC copies the mark to the variant of the destructor that also frees. | The tests' pure functions were all written out in the source. | That variant gets a twin, which calls the pure destructor. |
| **A program's own `malloc` was undone if it was an alias,** as allocators often make it, and so was its `memalign`. A restart wound back a heap that the runtime had used since, and the program crashed. | The test's allocator had only the names that we had listed, and defined each directly. | An allocator is known by any of its names, and the list has all that the C library lets a program replace. |
| **With `#pragma GCC optimize("no-threadsafe-statics")`, a static was initialised in each try:** an id was 3, not 1. | The third reading checked the command line, not the code. | A twin that writes a static's guard stops the program. That also covers files that meet the pass only at the link. |
| **A static's initialiser kept what a failed try had written,** if it read by an atomic load, a gather or an `asm` operand. | Reads that need no help elsewhere were left alone before initialisers came to mind them. | Twins declare these reads. |
| **A jump to a label's address from an earlier call led from the twin into the original,** with the wrong frame, and crashed. GCC promises a `noclone` function one address for each label. | We relied on GCC's test for what cannot be copied, which knows only static tables. | The pass traces each computed goto's address. If it may come from outside the call, the function has no twin. |
| **`lgamma` left a failed try's sign in `signgam`.** | We took every function of floats to change only `errno`. | Stand-ins. |

When `across_files_and_libraries` first met LTO, its order of files changed. It thereby lost the case of a weak definition before the strong one, and nothing checked
that the old order stops the program under LTO. Both are back, and both held.

**Wrong guesses:** that an inherited constructor takes over its base's pure mark, and that `always_inline` overrides the mark.

Not tried: an allocator that gives one address to `free` and to an aligned `operator delete`. Stand-ins are cached by address, so one could be taken for the other.

### A fifth reading
It took up what the fourth had left, and read the other headers and the C functions for the heap, the space and the collections. Two rules replace what had been special cases.
The tests are in `what_cannot_work_stops_the_build`, `plain_pool.cpp` and `typed.cpp`.

| what | why it was missed | fix |
|---|---|---|
| **A pure destructor left its object with the base's virtual table, so the next try called the wrong method and committed its answer** (at `-O0`). **A pure constructor reset an older object's members for good,** with the same result. A pure destructor freed its members' memory twice, and a pure coroutine's frame was gone in the second try. | The mark is a promise about the code that its author sees, and the compiler adds more. The fourth reading mended one such addition. | The build refuses the mark on all three kinds of function. The special case for `delete` is gone. |
| A section that called an allocator's inner function wound its heap back over blocks that the runtime had taken since, and crashed. | It was known, and left. Allocators were known by their functions, which inlining dissolves. | The pass marks the variables that an allocator can reach. A twin that names one stops the program, unless it only reads a number. |
| `free` crashed if it shared its address with an aligned `operator delete`. That one's stand-in took a stray register for the alignment. | It was suspected, and not tried. | The stand-in is right for any number. |
| **`p->loaded = 1, p->late = 1` lost one of the two if they were bit-fields of one byte,** with `holdfast::Ptr`. | Each copy wrote back its changed *bytes*. No test had a bit-field behind a `Ptr`. | It writes back its changed bits. That costs a read of a line that the try already holds; we did not measure it. |

`*p = value` also lacked the check that the type is trivially copyable, which every other way to store has.

For destructors we weighed refusing only those whose members own memory. That would have left the virtual table, and the constructors.

Left as it is: an allocator's heap that a section reaches from another file, or through a pointer from outside. And a pure function that frees or shares the section's memory in its own words.
One rule could close both: keep what each logged byte was last set to, and stop if anything else has changed it. That adds work to every local store, and was not tried.

### A sixth reading
**The fifth reading's refusal was too wide.** It stopped the build of any pure constructor or destructor, even a guard's that only counts. Those had always built, and `HOLDFAST_PURE` must
keep its meaning. No test objected, because the two that had such a destructor were rewritten to suit. Of those, `exit_past_a_destructor` stayed as strict. The other no longer
had a pure destructor, and so could not fail for the fault that it was written for. Both are back, beside their new forms.

What the compiler adds to such a function is of three kinds, and only the last needs refusing.

| what it adds | now |
|---|---|
| Stores to the object: its virtual table, and its members' first values | The object is logged first. A caller that sees the mark does that. A virtual call, or a caller that sees no mark, reaches a twin that only adds this. |
| Freeing the object, for `delete` | That variant has an ordinary twin again. |
| The constructors and destructors of bases and members | The build stops, unless they are trivial, pure, or known to touch only the object. So does a virtual base, a generated copy that is not trivial, and a coroutine. |

We did not let the original log its own object. It cannot tell a section from a pure function that calls it, and that may free the object before the undo. The tests are in `plain_objects`.

**A wrong guess:** that `constexpr` on a member's constructor shows that it has no effects. GCC gives it to an implicit one even for `int id = next();`, so the pass reads the body too.

**The fresh pass found no wrong answer.** It read the pass and the runtime, but for `labels.cpp` and `guard.cpp`. It tried these with forced restarts, at `-O0`, `-O2`, `-Os -fPIC` and `-O3 -flto`: pure methods behind
thunks, covariant returns and pointers to members; an override without the mark; pure lambdas, templates and specialisations; pure constructors that delegate, are inherited, throw or are marked after
their first use; such objects as exceptions, statics, thread-locals, arrays and unions; and `variant`, `any`, `deque` and a map's node handles.

Left as it is: an `operator delete` with the mark frees in each try. That is a pure function that frees the section's memory, which the guide forbids.

## Damaged disks
The tests are in `testing/sim/tests/suite/disks.rs`. The first four lie where repair meets recovery: a damaged replica shows Raft an empty log, and so passed for an empty disk.

| what | why it was missed | fix |
|---|---|---|
| **A commit was acknowledged that one disk of three had.** A damaged replica that is sent the log from its start logs nothing until its checkpoint, and its acknowledgements counted. | Mostly it is sent a copy, which is a base. The one test of the other way took the acknowledgement for granted, and checked only that the group blocks afterwards. | It acknowledges only what is committed already. |
| **One old disk and one unreadable block lost commits that were intact on the damaged disk,** which then deleted them. Its log's end was unknown, so the draft could never be complete, and it voted as an empty disk. | No test had an old disk beside an unknown end. | It votes for no log that is behind its draft, and stands with the draft. |
| **So did one old disk and one bad entry,** silently, although the catalogue showed that the entry was committed. | The same. That the entry is lost is outside the assumptions, so nobody asked whether the group could tell. | The group is `LOST`, and `force` goes on from the draft. |
| A damaged replica took a forced leader's term, was then mended from another's files, and kept the log that had been given up. It never caught up. It lent that log under the new term too. | Only a replica with entries in Raft's log is voided by a later generation. No test had both damage and a `force` from another replica. | A later generation voids the draft, and files are lent only under their own. |
| **A force that came to nothing left zeros for a page that another replica had intact.** The survivor first saved its draft, with zeros for lost pages, and was forced only then. If it died in between, it rejoined the old log with them. Meanwhile damaged peers took them for the page, and counted as whole. | Every test let the force finish. | Until its base the survivor lends no state and takes no part, and the force is in the base's batch. If the order is withdrawn first, mending goes on. |

Capping the acknowledgements alone blocked a pair for good. After one lost append the leader sent only the first of its uncommitted entries, again and again, and the follower
waited for its admission, further on, before it would make a checkpoint. It now makes one as soon as it holds an entry that is not committed.

We found nothing with 400 directories put together from files of different times and lives, nor on real processes with a directory that was copied under load, removed under its node, or read-only.

## Damaged disks: a second reading
The tests are in `disks.rs` and `identity.rs` under `testing/sim/tests/suite`, and in storage's `salvage.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A bad bit, with read errors behind it, ended the log.** The frame passed for a torn one, since the headers that prove otherwise were refused. The start overwrote it and deleted every later segment. On two disks that lost commits in silence, though each was intact on one of them. | Only the frame's own blocks had to be readable. Tests had bad bits or a run of read errors, and never both. | An end without a mark is known only if the disk gives the rest of its segment, and the first block of each later one. |
| **A forced root made nodes delete every copy of a home that it had forgotten,** if their disks refused reads just then. A replica with no readable checkpoint was dropped as moved away. A log that could not be read at all was deleted, since the view gave its node no such group. | The guard against a forced root's old view compares it with the replica's own members, which such a disk cannot tell. No test had both. | The view lists the homes whose leaders have not reported since the force. Until then such files are kept, and read again when the errors pass. |
| **A bad bit anywhere in the last frame cost every entry in it,** until a mark followed, and the start overwrote them. With one in the catalogue on two disks, a commit was lost that was intact on both. | It was known, and counted as an old disk. | A start keeps the intact entries that continue their group's log in the same term. That is right whether the frame was torn or flushed. |

The first fix has a price: a bad block in the unused part of the last segment now makes the end unknown after a power loss. Asking only for the block behind
the frame would be cheaper, but a frame with a damaged header has no known length. For the second, the doubt about the map would not do: it ends once a home's former members report it as lost.

Two tests had become looser, and are strict again. The harness of storage checks that a group's base comes before it is set aside. `missing_segment` had asked `inspect`
which segment is needed, which is what it is to test; it now removes the last full one, and demands that this is noticed.

For the last frame we weighed taking it for a hole, which would keep all of it. But after an ordinary power loss two replicas would then lack entries that nobody has, and the group would be lost.
Left as it is: entries behind a damaged one of their own group, or in a new term, still go with the frame, and so can the others if the power fails again while they are written.
A cure needs entries that a whole replica may offer, but need not have.

Seed 3782 had once shown replicas that differ, and passed ever since. We ran it on each state of the work until it failed again. It is the [wrong page](../decisions/repair.md#what-the-simulator-found) of a
fetch that was repeated after its source was mended, and closing the half-read stream alone cures it. It showed one thing more: the replica with the wrong page became the leader, sent a copy,
and the two outvoted the one that was right.

## Damaged disks: a third reading
It checked the second one's fixes, and found no wrong answer within the assumptions. The tests are in storage's `salvage.rs`.

| what | why it was missed | fix |
|---|---|---|
| **Every start panicked** if the last segment was cut short within a frame's padding, and had a bad block too. The log's end lay beyond the file's, so the new question about refused blocks was asked of a backward range. | No test had both faults in one file. | Any range may be asked about. |
| Storage's tests of power losses never met the rescue of a torn frame. | Their entries have random indexes, so none continues its log. | A test with entries that follow each other, through twelve lives. |

We staged two more, and left them as [limits](../../crates/core/replication/repair.md#limits). A bad first block in a spare segment on two disks, and a power loss, leave the root `LOST` with nothing lost: that is the price of the
second reading's first fix. And a bad bit in a `NEXT` frame hides that the segment behind it has vanished. A gap in the segments' numbers would show that, but then a spare that vanishes would block the group too.

## Damaged disks: a fourth reading
It took up what the second had left. The tests are in `disks.rs` under `testing/sim/tests/suite`, and in storage's `salvage.rs`.

| what | why it was missed | fix |
|---|---|---|
| **Different bad entries in the last frames of two disks lost commits in silence,** though each was intact on one of them. A start kept nothing behind a group's first bad entry. So did a hole on one disk and a bad last frame on the other. | It was known, and counted as two old disks. So does `--rot`, which therefore never does it. | Such entries are kept as loose ones. Damaged peers borrow them, and the best log takes them before it stands. |
| **A power loss while a start wrote the rescued entries lost them,** since it wrote over their only copy. | The test killed that start, but kept its unflushed writes. | A copy is flushed further on in the segment first. |
| **A leader with a wrong page and its own copy outvoted the replica that was right,** which gave its state up. The wrong page is outside the assumptions, but the comparison destroyed the last right one. | Every test of the comparison had three replicas that had built their own states. | A copied or mended state is borrowed, and outvotes nobody until all have agreed on each page. The log remembers that. |

We weighed setting a group aside whenever its last frame has a gap. That would cost a checkpoint after many an ordinary power loss. Loose entries cost nothing unless they are needed.
The third fix has a price: for a pass after a copy, a third replica that goes wrong makes the group `DISPUTED`, where it used to be copied afresh.

Left as [limits](../../crates/core/replication/repair.md#limits), and not staged:
- A term's first entry is of no use from a damaged frame, since nothing says what it follows. No write of that term depends on it: a leader serves only once that entry is committed, so some disk of
  each later quorum has it in an earlier frame. But it may be all that protects an earlier term's entry from a rival log. A second flush after each such entry would close that, and make every election slower.
- An entry that is spoilt in a replica's memory spreads if that replica leads and sends it on. That needs a checksum which the entry's first leader makes.

We found nothing in 192 runs that tore 839 last frames while a home changed its members. The models know nothing of loose entries.

## Damaged disks: a fifth reading
It staged what the fourth had left, and read its fixes. The tests are in the same two files.

| what | why it was missed | fix |
|---|---|---|
| **One bad bit in the last frame of two disks let a rival log replace an acknowledged commit,** though every entry was intact. The frames held the first entry of the term that had committed it. | It was known, but not staged. A new leader logs more at once, so the disks must stall just then; it can still answer from its state. | Such an entry counts as flushed only once another frame is flushed behind it. |
| **A refused block in one last frame and a bad bit in another lost a commit in silence,** though it was intact on the first disk. Only a log whose end is known was searched for loose entries. | The tests of loose entries had bad bits only. | Each start also searches all that lies behind an unknown end. And it searches holes, since such an end becomes one once a new log has begun. |

The first fix costs each replica one more flush in each election. A mark would not do for the second frame: the next write overwrites it, and may be torn.
We weighed logging with the entry what it follows. That needs no flush, but a recovery election would have to try loose entries against the middle of every log,
and a bad bit in the entry itself would still go unnoticed.

One test of storage, `a_bad_bit_in_the_last_frame_costs_no_entry_before_it_and_none_of_another_group`, had a new term in its last frame, which a whole flush no longer leaves. Its node now stops
before the second frame. So it damages the same bytes, and demands the same. A new test flips a bit in every byte of both frames.

The change shifted the run of `programs_that_die_all_the_time_are_fenced_in_batches`, which then read a gap of 199 ms against its limit of 200. The gap was 223 ms: the test
looked only every 28 to 31 ms. It now looks every millisecond, in the same run and with the same limit, and also bounds the mean gap.

A replica that stays set aside keeps its loose entries through restarts; that passed at once. We found nothing by reading the rules for borrowed states.

The disk format is now 3 and the wire version 7. Both encodings had changed under their old numbers, so format 2 names no one encoding, and is refused as format 1 is.

## Damaged disks: a sixth reading
It read the fifth one's fixes, and looked for other frames whose intact entries a start would not see. The tests are in the same two files.

| what | why it was missed | fix |
|---|---|---|
| **A commit was lost in silence though it was intact behind a hole that no catalogue follows.** Two bad bits on that disk do it, or one on a node with so many groups that few frames have a catalogue; and one in the other disk's last frame. | An end can be unknown in two ways, and the search for loose entries knew only of refused blocks and missing files. No test of loose entries had a hole there. | A start searches behind either kind of end, and takes the entries of whole frames that no catalogue accounts for as loose. |
| **So was a commit that shared a last frame with a repaired replica's new base,** with one bad bit in that frame and one in the leader's. The start saw a group that was still set aside, kept nothing for it, and overwrote the frame. | In the tests of repairs every node restarted, so the base's frame began a term and had another behind it. | A base, too, counts as flushed only once another frame is flushed behind it. |
| One bad bit in a last frame with a base cost the replica its whole checkpoint. The start went back to the base before, whose file had been deleted. With no peer that is a lost group. | No test damaged a last frame that had a base. | The same. |

The second fix costs one more flush for each checkpoint. We weighed keeping the entries of a group that is set aside as loose ones. That would not cover a group's first base, nor the third row.
On real threads the keeper may still delete the old checkpoint between the two flushes. It then takes a power loss at that moment and a bad bit to meet the third row again.

Both tests that the fifth reading changed are as strict as before. We found nothing by reading the comparison, mending, or the rule for a term's first entry
(restarts between its two frames, entries that replace those of a later term, copies).

## Damaged disks: a seventh reading
Three readings had each found one more placing of bad bits by reasoning, so this one enumerated them. `disks/pairs.rs` in the simulator's suite stages four histories: plain commits, an election,
a checkpoint and a repair. It damages headers, catalogues, cells and checkpoint blocks on the two disks that have the commit, and works out from the bytes whether the group must serve or may block.

| what | why it was missed | fix |
|---|---|---|
| **A commit was lost in silence though it was intact,** if bad bits hit a segment's `NEXT` and the header of the last frame behind it, and the other disk's copy was bad. A start searched only the segment in which the log seemed to end, and deleted the next. | In every test of the last frame, the damage lay in one segment. | A start searches the next segment too. |
| **A rival log replaced a commit, or the frame with a healing base was overwritten,** if one bad bit hit that frame and one the header of the frame behind it. Every entry was intact. | It was a stated limit. But the later frame's catalogue had a header of its own, which nobody looked at. | That header shows as much as the frame's. |
| The keeper deleted the old checkpoint between a base's two flushes. A power loss and one bad bit then cost the replica its whole state. | The simulator's keeper never runs inside a flush. | It deletes nothing while the last frame has a base, unless the disk is full. |
| So did a start after a stop between those flushes. Only a mark followed the base, and a torn write can destroy that. | No test stopped there. | The start writes the second frame first. |

The first two need two bad places on one disk, and more on the other. They came from 2,000 draws of two places on each disk, in each history. No pair alone lost an entry that was intact somewhere.
After the fixes we tried 71,419 pairs, those nearest to the ends of the logs: all among 201 of 322 places, 163 of 357, 230 of 882 and 154 of 636, in the four histories.
Three pairs failed, and 65 of the 8,000 draws. All are the case that follows.

**Left to the eighth reading.** An entry that is damaged in the last frame of one disk, and in an earlier frame of the other, is lost in silence. It is intact nowhere, so this is outside the third assumption; but the group should block.
The second disk knows that it lacks the entry, and not that it was committed. The first looks torn, and makes a whole majority with the replica that was behind.
To block, a replica would have to log that its last frame was not whole, and say so in its account until a new term begins. Blocking without that would let one bad bit in an entry that was never committed stop a group.
The test still demands that the group blocks, so the two ignored tests of the `repair` history fail on these cases. The sample in `make test` draws none of them.

## Damaged disks: an eighth reading
| what | why it was missed | fix |
|---|---|---|
| **The case above:** a commit that is bad in one disk's last frame, and in an earlier frame of the other, was lost in silence. | The sample in `make test` drew none. | The catalogue records a last frame that was not whole. Such a replica does not count as whole while a damaged one shows an entry that no log has. |
| After a stop between the two flushes of a term's first entry, only a mark followed it. A torn write and one bad bit then lost the entry without a trace. | The fix at a start looked for bases only. | The catalogue has the frame of each group's last beginning, of either kind. |
| A pair froze for good. The damaged replica lacked two pages and an entry that was never committed, so it fetched no pages. It could not stand, and would not vote for the shorter log. | No seed had it, until the first fix changed what a start writes, and so seed 110. | A draft that has all known commits takes its pages, even if an entry is missing. |

The first fix has a price. One bad bit in an entry that only one disk had, and a frame on a second disk that a power loss really tore, now block a group of three. The bytes are the same as if a commit were lost.

**Left open** (and [since closed](../decisions/repair.md#frames-that-name-their-own-entries), with the exemptions below). `disks::pairs::repair::two_places_on_each_disk_keep_the_invariant`, which is ignored, still fails on 9 of its 2,000 draws, down from 65. In each, the second disk has lost the catalogue behind the entry too, so its end is unknown and
nothing names the entry. Counting every unknown end as a missing entry would block groups in which all is intact, which the same test forbids. A frame would have to list its own entries, apart from its cells, so that the torn disk can name what it lost.

**The checker in `pairs.rs`** excused a wrong answer even if every copy of an entry lay in a block that the disk refused. It no longer does. These exemptions are still too wide:

- An entry that is bad in every last frame excuses any wrong answer and any panic, also the loss of an earlier commit or of another group's.
- Any entry that is intact nowhere excuses blocking, even one that a checkpoint has replaced, or one of another group.
- Unknown ends and lost pages are asked of the storage code that is under test, and pages are compared without their group or the third disk.

## Damaged disks: a ninth reading
It read the [manifests](../decisions/repair.md#frames-that-name-their-own-entries), and the scrubber's look ahead of the log. The tests are in the simulator's `disks` and storage's `salvage.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A commit was lost in silence though it was intact on a disk whose read errors would have passed.** That disk refused its whole log, and the other had a bad bit in its last frame. | Only a replica that some catalogue names could tell what it may have held. The enumeration refuses single blocks. | Storage says if the log may hide entries of groups that it cannot name. The node's accounts then claim any entry. |
| **A start on a full disk deleted intact entries.** The frame for the rescued ones did not fit, which nobody noticed; a mark was written, and the next segment removed. It takes bad headers on both sides of a segment's end. | No test of a rescue had a full disk. | The end then counts as unknown, so all files stay. |
| **A last frame that had lost an entry and both manifests was taken to have lost nothing.** An earlier torn frame in the same place had been longer, and its last manifest spoke for the new one. | Tests damaged logs that had never been torn. | A manifest does not count if a header or a manifest before it tells of another frame there. |
| A group was `LOST` with every entry intact on one disk, which only refused the block behind its log. A second disk had a torn last frame. | The torn entry was compared with Raft's logs, and a damaged replica shows Raft an empty one. In `pairs.rs` a segment's first block stood for all unwritten ones, which the new rule had made untrue. | Accounts tell how far a draft reaches, and drafts and loose entries count as logs. `pairs.rs` refuses that block too. |

The first three need damage on two disks to lose a commit. The fourth needs one bad block and an ordinary power loss.

**The two silent losses that are stated as limits** each need two faulty disks in a group of three, and leave the entry intact on neither. That was outside the third assumption before there was any repair by block.
An entry that is bad in every last frame looks like a power loss that tore it everywhere. A bad last frame beside an empty disk looks like a power loss that one machine did not survive. Both must be served.
A file that is cut short or gone is different: storage knows that something is missing, and could claim any entry as it does for a refused block. A real tear on a second disk would then block the group. We left it.

Left, and not staged: a torn frame's leftover manifest still speaks for a later frame that has lost its header too. And the latent-damage injector always lets the first copy of an entry and of a page go. So it could still
take a page's last usable copy, if one disk has checkpointed beyond the end of a second one's log, and the third loses an entry in between.

We found nothing in the scrubber's new reads, or in how the keeper gives up a bad spare.

## Damaged disks: a tenth reading
It read the ninth one's fixes, and the loading of a copy from its file. The tests are in the same two places.

| what | why it was missed | fix |
|---|---|---|
| **A start deleted a whole log that the disk refused, and counted as whole with the log before it.** An earlier start had not been able to read that one's mark, and had begun anew. Now the mark could be read, and the new segments passed for spares. Beside an empty disk, a commit was lost in silence though it had been intact. Beside a disk with a bad copy of it, the cluster did not become whole again. | No test had read errors at two starts, in different places, while the old log was still kept. | A new log skips a number. A refused block behind a gap makes the end unknown, and may hide any entry. |
| **A torn frame's last manifest spoke for the frame that took its place,** which the ninth reading had left. It needs no bad bit: it is enough that the disk refuses the later frame. The replica then denied an entry that it had intact. | Tests refused blocks only in logs that had never been torn. | A start erases the manifests behind the log's end, once that is rescued and marked. |
| **A log passed for unused, and was deleted,** if its first segment had been emptied, the others were refused, and no checkpoint had been written yet. | No test had both faults. | Only a directory with no other segment is judged by the first one's length. |

Each needs a fault on a second disk to lose a commit. Only the first was staged as far as the lost commit; the others were staged in storage alone.

For the first we weighed doubting a mark whenever a later segment's first block is refused. One bad block in a spare would then set every group aside after a clean stop. The gap needs no new format.
For the second we weighed distrusting a last manifest that has no header before it. That would block groups whose frame has only lost its first block.

Left, and not staged:
- On a full disk a rescue may have room for its frame and none for the copy. It then writes over the only intact entries, and a power loss at that moment loses them.
- A manifest is not erased if the disk refuses its block at that start, or has no room to overwrite it.
- A start that had no room for a rescue leaves its groups set aside. Nothing makes it read the log again when there is room, short of a restart.

We found nothing by reading how drafts and loose entries count as logs, what a replica does while it loads a copy, or what the keeper deletes.

## Damaged disks: generated histories, and an eleventh reading
Ten readings had each found a fault that takes several starts, and no test drew such histories. Storage's `histories.rs` now does: nine starts on one disk, with power losses
at any write, refused blocks, reads that fail only for a moment, bad bits, a full disk and lost files. It knows what was acknowledged. About one history in 150 failed at first.

| what | fix |
|---|---|
| **A group that a start had found whole again lost acknowledged entries without a trace.** Only the next frame's catalogue said that it was no longer set aside, so the frame's records were ignored if that was bad. On a node with very many groups the frame has no catalogue, and one passing read error was enough. | After damage, the catalogue gets a frame of its own first. The first version of this took a mark's catalogue for that, which the next frame overwrites. |
| **Intact entries were denied, or overwritten,** if one pass of a start was refused a block and another was given it. | A refusal lasts for the whole start, and the passes that decide about the end are repeated until they meet no new one. |
| **A refused segment was taken to hold nothing** if the `NEXT` before it had a bad bit, or if the segment before it was emptied. So were refused blocks behind a frame that had lost every header. | None of these is accounted for. |
| **The only copy of a loose entry was trimmed.** It lay in an earlier log's last frame, and the doubt ended because that log's end could be read. | The doubt lasts while such a frame does. |
| **A node denied the entries of a base** that lay behind an unknown end. | Manifests name bases too. |
| **A rescue with no room for its copy** overwrote the entries, and a power loss lost them. The tenth reading had suspected it. | The end counts as unknown. |
| **A leftover manifest whose block was refused** was not erased, and spoke for a later frame. It had suspected that too. | Refused blocks behind the mark are zeroed. |
| Intact entries could not be read back for a repair, if a later one lay before them in an earlier log, or if an unreadable base had restated them. | The search goes on. |

Each needs a fault on a second disk to lose a commit. They were staged in storage alone.

The checker excuses two things, which are stated as limits: what a lost segment held, and what a base replaces or adds while the disk is full.
It has one history of terms, so no rival entries, and no votes, drops or forfeits. It damages no checkpoint but by losing it, and does not run the scrubber.

**Still open.** After these fixes 21 of 500,000 further histories failed. One was the first fault again, with the earlier catalogue in a hole, which now counts as damage too.
The other twenty have bad bits, so a large run is not clean. In most, four or more seem to have taken every header of a last frame,
or of the frame behind a base, which the limits state and the checker does not excuse. In one, three did, and then a start's torn mark overwrote what was left of the frame behind a group's first base.
Several others lose a group's first base in the same silence after only a few bad bits: one start finds the end unknown, and a later one finds no group and no doubt. [These were fixed later](../decisions/repair.md#damage-that-looks-like-absence).

Left, and not staged:
- A block of wrong bytes where a frame began, with refused blocks behind it, still passes for the end of what was written. The end is unknown then, but the node does not claim what is refused.
- A manifest is not erased on a file system that has no room to overwrite a block.
- A start that had no room for a rescue still needs a restart once there is room. That is a little more likely now.

## The C, C++ and Rust interfaces
The tests are in `typed.cpp` and `process.c` under `crates/ffi/tests/programs`, `typed/ptr.rs` and `placement/tests.rs`.

| what | why it was missed | fix |
|---|---|---|
| **`Section::store` of an array saved the array's local address and whatever followed it on the stack,** and committed. | `std::common_type_t` kept the argument out of deduction, but it also turns an array into a pointer. No test had a field that was an array. | An alias that leaves the type as it is. |
| `pthread_cancel` of a thread that was in a call ended the whole process: waking a lane is a cancellation point. | The tests ended threads only by returning. | Calls defer cancellation. Writes, adds and reads that need no waiting reach no such point, and skip that. |
| `Ptr::field` overflowed the stack for a large struct, which is just where it is needed: in Rust, and in C++ at `-O0`. | The tests' structs were small, and the C++ was always optimised. | Rust puts a large blank on the heap, and C++ computes only addresses. The C++ test also runs at `-O0`. |
| In C++, a negative wait became 49 days, and a timeout of 2^32 ms became none. | `std::chrono` converts between integer counts silently. | One conversion that saturates, for all three functions that take a time. |
| The root removed drained nodes one commit at a time, ahead of every repair. 600 took 15 s, at 25 ms each. That is the likely reason why two tests once took over a minute. | Those tests had no bound on it, and no node failed in them. | One order removes all that are drained. |

`dropped_futures_lose_and_leak_nothing_while_leaders_die` drops reads, allocations, frees, commits and retries at random points, and checks the data and the heap afterwards. It found nothing.

A further reading checked those fixes, and went on to the transport's handshake, records, connections and cluster file, and to a program that runs out of files. It found no wrong answer.
The tests are in `process.c`, `sections/files.rs` and the transport's `tests/cluster_file.rs`.

| what | why it was missed | fix |
|---|---|---|
| `hf_each_root` and `hf_each_allocation` were still cancellation points if their visitor was one, as `printf` is. The thread then unwound through the library. | They visit after the guarded part has returned, and the test had no visitor. | The visits defer cancellation too. |
| A lane that once could not start, for want of a file, never did. From then on, with four times its share of sections on the first lane, `hf_begin` slept up to 320 ms for it. | Only nodes were ever tested short of files. | It is tried again each second, and nobody waits for it meanwhile. |
| A program with no file for a connection was told to see which nodes are down, and none was. | The same. | The error says that the process has run out of files. |
| `holdfast add` or `remove`, run as root, left the cluster file to root alone, so that its owner's programs could no longer attach. Through a link it replaced the link, and left the file stale. | The tests run as one user, and without links. | An update keeps the owner, group and mode, and follows links. `init` does neither, since that would hand a new secret to whoever planted the file. |

The 16 MiB in strewn single bytes were looked at again, and stay a known miss. Such a try is over 60 MiB only if it touches hundreds of thousands of pages: more than a gibibyte at each replica, and up to 64.
Higher limits are two constants, but a home would then take in 160 MiB and millions of pages in one turn, without a beat. We did not try that, and would not trade a clean refusal for an untested failover.

Left as it is: only the write buffer's growth survives a failed allocation. Packing a commit, or `Array::to_vec`, still ends a process that is out of memory.

## The interfaces, with calls
Three wrong answers, none of which needs a fault or `force`. The tests are in `cpp/calls/typed.cpp` and `plain.cpp` under `crates/ffi/tests/programs`, and in `sections/calls.rs`.

| what | why it was missed | fix |
|---|---|---|
| **With GCC, a lambda that captured or returned pointers in an array was sent to another process,** which followed them in its own memory. `std::array<std::string_view, 2>` is enough. | We took a constant `bit_cast` for proof that a type holds no pointer, and GCC 12 does not look into arrays. The tests' only array held numbers. | A probe asks whether the compiler sees a pointer in an array. If not, every class is searched when it is sent. |
| **A call from one library ran the lambda of another,** if both had one file name in different folders and the lambdas lay at one offset, as in two versions of a plug-in. | A name left out the folder, so that machines may differ in it. The second was never defined, since the call found the first. The test had one library. | The name counts the older libraries of that name. |
| **A process that exited without detaching went on executing calls while its static objects were destroyed.** Other processes got what a body made of a destroyed constant table, and that was saved. | The tests' executors detached or were killed. The guide allows globals that are the same everywhere, and advises an old static `Space`. | A run that ends after the exit has begun is declined. The main thread's thread-locals tell of that first, and an exit handler does for other threads. |
| A forked child that dropped a Rust `Space` detached one of its own threads, if the parent had once been an executor. | The handle of an ended watcher stays in the space, and the C library reuses threads' identities in a child. No test had both. | A child never frees the attachment. |

The search costs a system call, 0.27 µs here, for each word that might be an address. With GCC that now applies to structs of numbers too, though not to a single number.

Still open:
- With GCC 12 and `-no-pie`, a misaligned pointer in an array is missed. Such a program has memory at small addresses, and searching its structs of numbers at every offset would keep `{0, 64}` from ever travelling.
  We found no way to make the compiler tell.
- An exit that the main thread does not announce is noticed only after the function statics that are younger than the first executor have been destroyed.

Followed by reading, without finding a fault: a call that meets the busy line as it throws, confirms or commits; the second call after `HF_INVALID`; nested calls and blocks, and their inverses with blocks that a try frees and takes again;
the undo log between a caller's tries; runs that miss, fail or are declined in the middle of an allocation or a collection's operation; an executor's recycled blocks, which are hints that `Block::take` checks; detaching during a run; and the signal
masks of the new threads. The heap keeps no reserves, so a dead process leaves none.

## Calls: a second reading
[The first](bugs-calls.md#a-reading-in-order-to-break-them) is with the other bugs of calls. The tests are in `testing/sim/tests/suite/calls/reruns.rs`.

**A run in an executor could see another run of its own call.** It never committed, and no caller got its output. But a procedure that asserts that its key is new would have killed
its executor, and the calls after it saw the call twice. The oracle took the earlier run for a whole earlier call like any other. It now checks this, and 3 of the first 200 `--calls` seeds failed.

| how | fix |
|---|---|
| The witness took a call away while its batch was out, and handed it to the same session again. It ran on that batch's writes. | Nothing runs until a batch that has lost a call is decided. |
| That batch committed before the call was back. | The executor remembers each witness's calls in the last batch that had any. |
| Another executor committed the call, and this one's time passed that commit before the cancellation came. It had no line of the witness's to hold it back. | A witness holds the executor's time back as the home of a line does. |
| By reading: a call that is sent again under a new id went to another witness if its line had moved, and could overtake the cancellation of the first. | A call keeps its first witness. |

Numbering each handing-out would let the witness refuse the old batch in the second case, but would throw away a batch that is good, and does nothing for the others.

**The checker let a dead caller's add vanish,** if the only reader that saw it had begun before the bound. The rule that it had at first caught that. Now an add that anybody has seen must stay.

Followed on paper, with no result: the ages and recalls of fetches, and relief of an executor that is cut off, none of which touches what is watched; savepoints with created lines, blind adds and failed runs;
blocks that are reused after an undone free; a batch's stamp; the ledger across failovers, a restore and a force; and what goes into a procedure's identity.

Left as it is: a run that is dropped may see a state from before its call began, as a writing try may, or come after its caller has been told of a failure. Only a round trip before each run could prevent that.

## Calls: a third reading
This read the second's fixes, extras, leads, admission and the new rules for recalls. It found no wrong answer, and three ways to wait for nothing. None needs `force`. The tests are in `calls/gathering.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A call that gathered for over 600 ms was starved by younger sections.** The home ended each hold that long after its recall, so the call lost its first lines before it had its last. With 24 lines and a writer on each, it ended only when its caller gave up. | The executor's limit on the whole had been removed, and the home's was overlooked. The test's call gathers in 400 ms, and its rival only reads. | The executor renews the holds for as long as the call gets on (`Order::Keep`). |
| **A try waited for a line that it had never named,** for as long as that was locked. Extras that could not be confirmed counted as dropped prefetches, and the next miss fetched them all as its own. | The test of extras has no move up. | Only what the try asked for is fetched again. |
| **A postponed call kept its lines,** so each younger section took 650 ms. | Every stop counted as getting on, and a postponed call is run every 5 ms. | Being stopped by the same thing again does not count. |

Fetching a call's lost lines together was the other cure for the first. They fall due one after another, so there need never be a moment at which it has them all.

Followed on paper, with no result: the spans of extras under a deposed leader, a move and an old map; leads that arrive while a batch's line is lost; cancelling a call that has not been admitted;
recalls that outlive their line; a dismissed read of a held line; and the oracle's check of reruns.

A call that waited longer than the failover time for one line counted as stuck, and yielded the others. If each of its lines took that long, younger sections still starved it. Now that time doubles for a call whenever it has got on after all.

## The interfaces, with calls: a second reading
This closed the two cases that were left open above, and found two more wrong answers beside them. None needs a fault or `force`.

| what | why it was missed | fix |
|---|---|---|
| **A misaligned pointer to a low address was sent.** Besides `-no-pie`, any program that maps low memory had this. | The search skipped small misaligned words, to save system calls and false alarms. | No word is skipped. A type is proved free of pointers, or all its offsets are searched. |
| **A pointer just past the end of a mapping was sent,** such as the end of a mapped file's bytes. | It points at no memory itself, and every tested pointer did. | The first address of a page also counts if the page before it is mapped. |
| **An exit from another thread destroyed young function statics under a procedure.** | Handlers run youngest first, so none of ours can be sure to come first. The test made its young static only on the main thread's way out. | `libholdfast.so` stands in for `__cxa_atexit`, and each destructor announces the exit. A process in which that has no effect runs no lambda for others. |
| **A Rust procedure that failed its own section ended differently in an executor.** After `fail(Conflict)` or `fail(Unavailable)`, its own error was final there. After `fail(Unknown)`, the call returned `Unknown`. | Only the procedure's result was checked, and no test called `fail`. | One function decides for both places, by the rule of `finish`. A procedure's `fail(Unknown)` is `Invalid`. |

Searching everything would keep a result such as `{0, 64}` in its caller under `-no-pie`. So with GCC 12 a C struct is proved field by field, by initialising it from a list of objects that convert to anything.
A closure cannot be taken apart in that way, and is always searched there. Each small number in it costs about ten system calls, in the caller. On a crowded machine, a closure of
a `Ptr` and two numbers went from 1.7 to 18 µs, and a result of three numbers from 2.8 µs to nothing. Clang 14 cannot clear padding, so an old pointer there may keep a closure with a `std::optional` in its caller.

Registering a handler anew before each run would not have closed the exit: a static that the run itself makes is younger still. Registering one after each destructor leaves a gap between the two.

Followed by reading, without finding a fault: a stale exception or undo log of a caller's try, after an executor has run the call; a run that outlasts `hf_detach`'s timeout, which no batch commits;
the names of lambdas in libraries of one name or with shared inline functions; and padding, unions and member pointers in the search. The map, the queue and the heap's interface were read too; the allocator was not.

## The interfaces, with calls: a third reading
This read the last two fixes, and the allocator. It found no wrong answer, but the stand-in for `__cxa_atexit` harmed programs that make no calls. The test is `c/bystander.c`.

| what | why it was missed | fix |
|---|---|---|
| A C program hung for good if a plug-in's initialiser waited for a thread that called `atexit`. And its first `atexit` cleared `dlerror`. | The stand-in looked up the real function at first use, which takes the loader's lock. In C++ programs, as tested, that use comes before `main`. | The library stands in for `exit` alone, and looks it up as it is loaded. It then also begins to watch the main thread. |
| `lambdas_with_gcc_and_clang` could fail by chance. With `-no-pie` the random heap might cover `7 << 24`, and with Clang an old pointer might lie in padding. | Either only keeps a call in its caller, which is allowed, but the test demands that it travels. | The executable lies at `0x48000000`, above those numbers. The closure is static, and with GCC a pointer is put in its padding on purpose. |

Looking up early would have mended the old stand-in too. But it also allocated for every registration through glibc's own `__libc_malloc`, and kept destructors' addresses unmangled, in every program.
The price is one case that it caught and this does not: `err` or `error` in a thread other than the main one, with a function's static that is younger than the executor. The header forbids that.

With GCC 12 at `-O2`, the search of a closure of a `Ptr` and two numbers went from 11.6 µs to 0.14. Strict aliasing tells whether a closure has a pointer in an array, which no constant expression would.
We first took that for a whole proof, and an array of pointers to member functions then slipped through: their fields have no alias set. So such a closure is still searched for addresses in
loaded modules, which needs no system call. Remembering which pages were unmapped would not be safe, since any may be mapped later.

In the allocator we followed the evidence of small blocks against large ones, headers at the ends of runs and cells, freeing an inner address or twice in one try, and stale patches and recycled blocks. We staged nothing there.

## The forced root's census: a first reading
The census itself held: we found no claim, seal, number or time that puts a slot at the wrong home. What we found lies beside it, and all needs `force`.

| what | why it was missed | fix |
|---|---|---|
| **A try that a forced home had in doubt again overwrote a later write.** The survivor had its yes, but neither its decision nor the slot's departure. The slot was written at another home, after the `force`, and moved back. The try was then settled as committed, onto the shipped pages. The root need not be forced on. | Only zeroes were held against an arrival, since a home that is not forced on has no lock in a slot that it gave away. Each section of `--forces` has one participant, so none stays in doubt. | A home takes no shipment of a slot in which it has a lock. |
| **`force --root` deleted an intact replica, and left a healthy home `LOST`.** It took the home's members from the survivor of an order that the root knew to be withdrawn, since that generation is the highest. | No test forced the root on after a withdrawal. | Such replicas are not salvaged. No node drops a replica for members whose order the root has not seen in effect. |
| The view kept a void order's members for good, if the other side answered the census. The home could then neither change its members nor recover from a power loss. | In the one test of a forgotten order, the operator did not see the survivor. | A leader's members replace those of a later generation than its own. |

**[Fixed since](../decisions/forced-root.md#orders-die-with-their-root): a failed order comes back to life if a forced root has forgotten its withdrawal.** The survivor obeys and dies unheard, and the other two go on for days. After a power loss the root is forced on from a copy
that lacks the withdrawal. The survivor elects itself alone, and voids the two intact replicas. `force` had said that no home's data is touched. Now it names both sides and the loss, and emptying the survivor first keeps everything.
A rule could prevent it: a survivor that has never served holds no acknowledged write of its own, so it need not win. That takes a mark in its log, a field in its status, and a `force` that prefers the other side. We have not built it.

Followed on paper, with no result: a leader whose view skips the census; purges, shipments and zeroes around the seal; a second forced root at each step; tries in doubt across the census; and a restore's mark and note under one or two forced roots.
