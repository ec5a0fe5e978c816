# Would a test notice if this check were gone?

**The problem.** A review took single safety checks out of the code one at a time, and three were missed by every test of the simulator:

| the check | what it prevents | why no test saw it |
|---|---|---|
| A follower reports only a yes of its own term | Figure 8 of the Raft paper: a commit returns, and is then overwritten | It needs three elections in order, and an append cut off before the leader's own entry. |
| A leader does not say "aborted" of a try that names a later term | A deposed leader denies its successor's yes, and half a commit is undone | It needs a sleeper that wakes into an inquiry, and answers first. |
| A new home refuses a read from before the move | A stale read is validated | Pages carry their times when they move, so the ordinary check nearly always refuses too. |

Each now has a staged test (`tests/suite/rules.rs`) and a planted bug. Our first test of the third "caught" its bug for the wrong reason: the try was still refused, by
the ordinary check, and only the error differed. Asked for any refusal, it passed with the bug in. It bites only once the page has been emptied, its record swept away, and the slot moved by a
try's newest map. So look at how a test fails, and not only that it does.

**Seeds stood in for traps.** The test of the planted bugs tried a bug's trap and then 500 seeds, so a trap that no longer staged anything would have gone unnoticed. None had
yet. But five bugs had no trap at all. Each has one now, the fallback is gone, and a new planted bug does not compile without its test.

Twenty planted bugs are twenty mistakes that we had thought of. The rest needs a machine.

## The tool

1. *`cargo-mutants`.* We listed its mutants, 687 for the commit code, and did not run them. It builds once for each, which takes about half a minute here, or six hours before
   any test has run. And its mutants are not the mistakes in question. It turns `a || b` into `a && b`, which breaks both checks and is noticed at once, where the dangerous
   change drops `b` alone. It leaves out no single statement and takes no `max` away. None of its mutants in `check_lines` or `testify` is the check above, simply gone.
2. *Its list, compiled into one build.* It gives the place of an operator and not of the operands, so we would have had to parse the code anyway.
3. **Chosen: a small tool of our own** (`testing/mutants`, run by `scripts/mutants FILE...`). It forces each condition, drops each operand of `&&` and `||`, leaves out each statement, moves each
   bound by one, and takes either side of each `min` and `max`. All mutants are in one build, chosen by a variable ("mutant schemata": Untch, Offutt and Harrold, 1993). Every test and
   seed first runs once and notes which mutants would have changed a value. The simulator is deterministic, so no other mutant need meet that test. Of the first 414 survivors, 75 had to meet none.

The golden trace does not count, since it fails on any change. Nor do the tests on real processes, which are slow and do not repeat. A mutant meets at most 40 seeds
unless asked otherwise, so "survived" says less than "passes `make test`". We took that as the better demand: a rule that only one seed in a thousand guards is lost when the seeds shift.

A survivor costs about 8 s of a core, and most others a fraction of one. The first run took 12 minutes on six cores. With the harmless ones listed, all of the commit and move code
takes 4 to 7 minutes on six cores of a crowded machine, and 17 to 25 minutes of CPU.

## What it found

| | mutants | caught | of those, by seeds alone | harmless | left |
|---|---|---|---|---|---|
| commit code, at first | 916 | 502 | 78 | | 414 |
| `moves.rs`, at first | 217 | 114 | | | 103 |
| both, at the end | 1,264 | 993 | 33 | 271 | 0 |

The code grew in between. It is `home/leader/{mod,commits,settle,second_look,strangers,unapplied,acks,moves}.rs`, `home/{locks,outcomes,state,follower,custody,tenure}.rs`,
`compute/coordinator/{commits,acks}.rs` and `compute/attempt/{committing,confirming}.rs`. Four more mutants did not compile.

**Survivors that give wrong answers.** Each has a test now, in `tests/suite/{tries,votes,leaders,shipments}.rs` or beside its code.

- One follower's report, repeated, counted as a quorum. A report named the old voters behind a change of members.
- A late pulse, or an arriving slot, set a home's clock back. A new home proposed a time before the cut, or the cut lay before the last commit.
- A try that had failed committed all the same, or one committed twice.
- A home that was not the witness told an outcome. An abort that was not logged yet was told as a commit. A dropped ledger was begun anew, and denied its commits.
- A yes was followed by a no, once the epoch had been pruned.
- A slot that was logged as given took writes again when another arrived. A shipment that started over skipped its first parts. A slot that came back kept its old pages. A
  zero wiped a slot that had arrived after its prepare.
- A leader lost count of which commands an entry held, when one was full. No seed had ever filled an entry.

**Survivors that stop progress, or leak.** A forced home never settled a try that the others had forgotten. A commit with no stamp never timed out. A blind write could lose for ever. Claims refused nobody.
Commits were never forgotten, epochs never aged, and a slot's pages were never freed.

**Why so many were missed.**

- *Fallbacks hide missing steps.* A leader that never voted passed: followers reported, or the witness was asked. So did one that never woke a waiting read. The tests in `leaders.rs` take the fallback away.
- *Seeds run well-behaved programs with small tries for a few seconds.* They never commit a failed try, fill an entry, or look at what is left behind.
- *Two tests could not fail.* The one of a decision at an impossible time did not notice that check's removal, probably because its reader had the page cached. The one of a
  program that sends what only nodes may send stopped noticing when a second check was put behind the first.

**Faults in the code itself,** found while writing the tests. A leader worked out lines from a prepare's ops before it had checked them, which overflows on a malformed one, and stops a build that has overflow checks. A large try
that ran out of time waiting for room blamed the root, if its stamp had just grown old. A waiting try updated a time with itself, which was dead code.

**The harmless ones** are in `testing/mutants/harmless.txt`, each under its reason: 90 are equivalent, 13 are checked twice, and 168 cost only time. Those are judgements from reading. We sorted
them by pattern and then read the result, which was needed: the patterns had taken in five mutants that matter. Trying 100 of the listed ones again
(`--harmless`; we stopped before the end) showed four more that a test catches, and those are off the list. So it deserves a second reader. None has met all the seeds of `make test`.
Sixty lines were later taken off the list, since their code had changed or moved and they named no mutant any more. The tool tries whatever took its place.

## Our wrong guesses

- We expected a few dozen survivors. It was 45%.
- We resumed from run to run, skipping what had been caught. A fresh run then had 18 new survivors, mostly because other changes had led their seed or test past them. Seven of them could give wrong answers.
  The mutants that only seeds catch today can come back in the same way; `--seeds 0` lists them.

## The recovery code

That is `replica/{admission,recovery,force,membership}.rs`, the handling of messages in `replica/mod.rs`, `node/{identity,hosting}.rs`, `forcing.rs`, `identity.rs`, `compute/allegiance.rs`,
`placement/root.rs`, `lease.rs` and `ceiling.rs`.

| | mutants | caught | listed as harmless | left |
|---|---|---|---|---|
| at first | 934 | 651 | 44 | 239 |
| now, with all of `replica/mod.rs` | 1,129 | 976 | 44 | 109 |

**No survivor has met every test.** Nearly every test starts a cluster, so nearly every test meets these mutants, and a survivor would have to pass 400. So we added `--tests`.
The second count began afresh, and is summed over resumed runs. Every survivor met `puppets.rs`, `steps.rs` and the unit tests. Those that looked like safety checks also met the
tests of identity, members, `force`, disks and votes, and those about timing and memory met `grey.rs`, `regressions.rs` and six seeds. The others met no seed. What had been caught was not tried
again after other changes came in, nor were the 44. So some of the 109 are caught by `make test`, and a fresh run may show others.

*Why they survived.* Both ends of a message check the rules, and a whole cluster is well behaved at one end at least. So `tests/suite/puppets.rs` runs one replica and plays its peers. `steps.rs` stops
a change of members, or a `force`, halfway. These had gone unnoticed by the tests that they met, and now each fails one:

- A newcomer voted before it had flushed its admission. An admission that was overwritten still held, and one that was only logged was forgotten at a restart.
- A leader logged a second change of members before the first was committed, or before the view showed it.
- A node without a replica voted for a log that lacked the last change. A root was founded against a node's word that it had served. A root's candidate overlooked the twins in its own log.
- `force` took a replica that the operator had not been shown, or told of its branch before that was on the disk.
- A group was called `LOST` while it was only electing, and a home was reported lost while its majority was only away.
- A replica that had moved away was never dropped. A process that a forced root had forgotten never registered again.
- A program followed a view of another history. A forced root kept the older of two views.

The second pass staged these:

- A follower answered before its flush, a winner sent entries before its own vote was flushed, and a damaged replica acknowledged entries before its new base was.
- A replica that was still mending answered probes, or saved an empty checkpoint. One that logged nothing offered to stand. One lent another group's log. One that had just been voided voted.
- A withdrawn order to force took effect. A forced witness denied commits that it may have lost. A forced root forgot a restore, or the time.
- A lone root took a second voter before the nodes had noted it, or did not wait for a node that had been added back.
- A candidate won though its own view showed its log to be old. An elected learner went on leading. A replica whose state contradicted its log was kept.
- A lease was extended across the root's failover. Replicas were never compared under load. A stuck disk filled the memory.

None showed a fault in the code itself. But one test could not fail: `a_forced_replica_does_not_answer_the_former_generation` took the incarnation to address from
any group's messages, so what it sent was turned away before the check.

**The 109 that are left,** by our reading. A second reader has read the reasons, but not each mutant. They are not in `harmless.txt`, so the tool still lists them.

| why | which |
|---|---|
| Equivalent | Ties, and state that the same round sets anyway: `pending_members`, `campaign = None`, a second `process_ready` or `write_state`, `led != term`, `node != me`. |
| Checked twice | `heeds` of a replica that cannot be leader or candidate; the vote that `vote_for` records, since no other candidate can win that term; `is_member` and `is_spoilt`'s count before standing; `forget_follower`, whose messages name the former incarnation; a root's `shares_history_with`, behind the driver's check of histories; `offer_nothing`, behind a timeout. |
| Time only | When to stand, probe, greet, hand over or retry a copy: most of `handle_raft`, `lacks_a_quorum`, `wait_for_election`, `lead_transferee`, `refute_force`. |
| Memory, files and placement | `trim_log`, whose two trims cover for each other; streams that are abandoned later; what the note keeps; which node the root goes to. No test bounds these. |
| Wording | `status`, and when exactly a group is called `LOST`. |

**Three that might have been safety checks:**

- *`self.loose.clear()` in `process_ready`* is one, though remote. A damaged frame may hold the only record of its entries' term. If that term is used again, they would pass for
  its entries. The test shows only that they are given up; we have not staged the second use of a term.
- *`generation() > 0` in `forgotten_nodes`* is checked twice. The root's `recall` checks the same, by the view that counts, and that has a test.
- *`>` for `>=` in `may_hold_strays`* is equivalent, since orders are counted from one. **But the bound itself was wrong.** It took a home for safe if it had been forced on before
  the root was. Such a home learns of its lost moves from the map, and may lose power before it has logged them. If the root is then forced on from a copy that lacks a move too,
  the home served the slot at once, and a confirmed write went when the slot was found elsewhere. What counts now is whether the root's copy knew of the forcing.
  It takes two orders and a power loss within one flush. We found it by asking what the bound was for.

A second reader ran the mutants of `forget_follower` and `take_note_of_view` again, and found no safety check among their survivors. But two reasons in the table are not quite right.
What `forget_follower` would leave in Raft's queue is addressed only later, and to nobody until the admission is committed. And `is_spoilt`'s count stands alone if a late loose entry
adds a member during a campaign. That has no test.

**Tests that had been replaced,** read again by somebody who wrote neither form:

| the former test | its replacement | now |
|---|---|---|
| `a_fence_that_only_the_owner_has_heard_of_lets_nothing_be_forgotten` | looked at the message, and no longer at the answer | both are there |
| `a_root_leads_only_under_a_note_of_its_own_history` | looked earlier, but left out the founding and the whole name | both are there |
| `a_group_is_not_called_lost_once_a_leader_is_heard` | no longer let the leader fall silent again | that is a test of its own |
| `a_candidate_makes_a_node_host_the_root_but_not_a_home` | follows a rule that was changed on purpose, and has one case more | as strict |
| `a_lone_root_recovers_without_the_nodes_that_no_later_note_has_back` | has one replica of each home, since with two a pair's root is no longer lone | as strict, and asserts that the root is lone |
| `a_forced_replica_does_not_answer_the_former_generation` | hears only the home's messages | stricter: it fails without its check, and asserts whom it addresses |

## A second reading of the harmless ones

Six of the 271 were not harmless. Each has a test in `tests/suite/receipts.rs`.

- *"How full a list of acknowledgements gets"* (three). A program could exit with commits unacknowledged, and those are kept for ever. So a late acknowledgement is a leak.
- *"The witness checks the same."* It checks by its view, which may lack the fence. A fenced program's last outcomes then expired in minutes.
- *"The answer goes the longer way."* Closing an id that nobody had asked about did not bar it meanwhile, so a copy's commit could be told as aborted.
- *"Any one check suffices."* After a move has been called off, only its number tells its half-arrived pages from a later move out of the same home.

Two more were harmless for another reason than the one given, and four no longer matched the code's names. Our first test of the fenced program looked only at the
final answer, and passed with the mutant in. It now looks at the message.

## A leader's reads

| `home/leader/reads.rs` | mutants | caught | of those, by seeds alone | harmless | left |
|---|---|---|---|---|---|
| at first, with 60 seeds and at most 8 for each | 168 | 97 | 5 | | 71 |
| at the end, resumed | 168 | 152 | 0 | 16 | 0 |

None showed a fault in the code. The tests are in `home/leader/tests/reads.rs`, and ask one leader directly. These would have broken a promise, or a node:

- A read at the very time of a prepared write did not wait for it. The latest bytes were sent before the ceiling covered their write.
- A read of several slots took its span from the last of them alone.
- Lines that were read before their slot came were confirmed. A contested home answered a snapshot.
- A read that was too long, or ran over its page, was not refused. Requests waited without limit, and left their entries behind.

A peek had no test here at all. And nobody missed the step that wakes the reads in a line, probably because their coordinators ask again.
