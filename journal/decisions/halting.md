# Replicas that differ halt their group

## The problem
Replicas are compared, since bad memory or a bug can make bytes wrong before their checksum is made. Release `94057aa9` then voted: a majority outvoted a replica and copied it afresh,
and a tie opened a *dispute*, which later digests could end. Each way of ending one was a way of choosing the wrong side. The guards against those were suspects, doubts, borrowed states,
damage in the course of a dispute, decisions adopted from followers, restated views, and removals hidden from the root. Disputes appear in 23 of the files on bugs here.
Six of those bugs were still open, and three of them destroyed the only right copy. Each of their tests made its difference by forging a checksum.

## Three rules
1. **Any two digests that differ halt the group.** Nobody votes. The operator salvages without the wrong nodes, or restores a backup.
2. **A leaver is removed only after three members have agreed on every page,** or all in a pair, or after `give-up`.
3. **A repair fills holes,** and replaces no entry that its own disk can read.

They close [lost-log-costs-right-side](../bugs/lost-log-costs-right-side.md), [removal-costs-right-side](../bugs/removal-costs-right-side.md), [repair-before-comparison](../bugs/repair-before-comparison.md),
[wrong-views-stay](../bugs/wrong-views-stay.md), [behind-replica-blocks-way-out](../bugs/behind-replica-blocks-way-out.md) and [stale-dispute-crawls-within-log](../bugs/stale-dispute-crawls-within-log.md).

## Where the halt is kept
| option | for | against |
|---|---|---|
| A flag in the members, which the leader logs. This was the first sketch. | Copies and checkpoints carry it. | The members are in every base, catalogue and change of members, so a new field breaks every old disk. It needs a leader that leads and does not serve, and a quorum. A later leader can overwrite it. An old dispute is a record of one node, and would need a second mechanism. |
| **A record of each node, and a message that spreads it.** Chosen. | To Raft a halted replica has crashed, so there is no new protocol to model. It needs no quorum, no base and no readable log. An old dispute is read as such a record. | One more message. |
| An incremental digest, checked at every entry. Not built. | It would notice at once. | A leader enacts decisions before they are logged, and a free does not visit its pages, so there is no cheap digest of the state at an entry. It would never read memory again, and a tie would still need a halt. |

A halt names the entry that was compared, and so its generation. A force begins a later generation, which ends the halt without any record of that.

The leader halts at the second digest, so it knows only that two nodes differ. The others add their own when they hear of the halt, if they can stand at that very entry. `status` then shows two against one.

## What the sketch got wrong
- **"A halted replica lends nothing" lost data that the old code kept.** Four old tests damage the right replica in another page or an earlier entry. Salvaged alone, it gave zeros there, or a log that ended before the right bytes.
  So halted replicas do fill each other's holes, but only in a salvage, where the operator has chosen the nodes and the files are copies. Even there no peer's whole state replaces a draft.
- **Three members are too few if two leave at once.** A wrong leader and its two fresh copies are three.
  The first answer was to ask for two more than there are members to leave. That failed three tests of progress: an heir that was never reached counts as a leaver too, and two dead leavers held their move up for good.
  Now all members of a pair must agree, which covers every move with one silent member. Two silent leavers of three, beside a wrong leader, are left as a limit.
- **A pass that hurries on at the third digest** never hears a leaver that is merely the slowest. It now waits for whoever answered the sample before, for a second at most.
- **Entries are not in order on the disk.** A base's frame and an earlier log can have later entries first. Keeping the first that are found behind a hole could leave out one in between, which a peer's would then replace. The read keeps the lowest indexes instead.

## Old directories
A record of disk format 19 counts as a halt if it names a dispute or a suspect. A suspect may be a replica that was outvoted and never heard so, and nothing else would now keep it from serving.

The files in `testing/sim/tests/suite/disks/format_19` were written by the simulator at `94057aa9`, with the stagings of its `disks::suspects`. Each ended with `kill_all_in_a_lull`.

| file | staging |
|---|---|
| `in-dispute` | `with_a_pair_in_dispute` |
| `outvoted-and-away` | `have_a_wrong_digest_sent`, and node 1 cut off for 3 s |
| `dispute-ended` | `with_two_replicas_that_differ`, and node 2 started 3 s later, 10 s before the end |
| `view-restated` | `with_views_from_a_wrong_root`, and one more commit |

## What was checked
The change added 788 lines to the crates' sources, and deleted 1131. It passed 2,610 fresh seeds in ten modes, from 81090000 on. No seed forges a difference, so they show only that nothing halts without cause.
The halts themselves are staged in `disks::halts`, and once on real processes, from a forged log to the restored backup.

## What it costs
- One wrong replica no longer heals by itself, and a wrong replica of the root stops the cluster. Flipped bits in pages and entries still heal, since checksums catch them first.
- In a pair, a move whose leaver is dead waits for `give-up` before it ends. The home serves meanwhile, with all its voters.
- Nothing is added to a commit's path. Each round tests one flag where it compared the dispute and the suspects with those last logged. This was not timed.

## What remains
Before a difference is noticed, the only right replica can still lose the very page or entry that differs, or fall so far behind that it takes a copy. Nothing then tells it from any other repair.
That is part of the limit [differing-leader-answers](../bugs/differing-leader-answers.md).
