# Restarts and old disks in the middle of a move

**The problem.** Most bugs that lost data had the same three parts: replicas moved, somebody missed it, and a disk went back in time. The simulator
met them once in 100,000 seeds, and each fix had covered the one seed. So we went through the argument in [protocol.md](../../crates/core/replication/recovery.md)
again, for each size of group and each step of a move, and wrote a scripted test for every doubt. Six failed. They are in
`testing/sim/tests/suite/members.rs`.

## What the scripts found

| what happened | why | the fix |
|---|---|---|
| **A home was lost for good, with no disk spoiled** | Its leader's reports did not reach the root, and it finished a move all the same. The operator called the move off. The view had never listed the newcomers as members and no longer wanted them, so both dropped their replicas | Each step waits until the view shows the last |
| The view went back to a home's former members | A report came late, in the same term. We staged only that; it would have led to the row above | The root ignores members reported from a view older than their last change |
| **A pair lost a commit** | The leader made a newcomer a voter, and committed with it alone. It came back with an old disk. Its partner had never heard that the change was committed, so "every voter" was the two of them | Beside two voters, the learners must answer too |
| **A pair had two leaders in one term** | The member that was leaving got a vote, and the voter came back from an old disk and asked only its partner | A voter leaves by way of being a learner, so the rule above covers it |
| **The root's former members were revived**, if one of them had been wiped since its removal | Keeping the root's replica for good helps only while the disk lasts, and a removed node is sent no log to catch up with | It writes a signpost to the root's members, and those must answer |
| **The same**, if it had had an old disk since | | The same |

Asking the learners brought a stall of its own, which we saw coming: the best log may then be a learner's, and the others vote for no lesser one. That is also
how a pair once stayed leaderless, with the best log on the member just removed. A learner now stands, 1.5 s after the voters, and steps down once its first entry is
committed. The test for it stalls without that.

Two more were closed on paper. A home used to judge an empty disk by the *asker's* view, which may be older than the removal; it now goes by the view of the node
that has the empty disk (a unit test). And a leader whose disk is far behind can announce a change before it applies it, and vouched by the old members meanwhile (no test).

Real processes then showed one more, in `holdfast chaos --faults replace-node,add-remove,machine-away`: **the root was never repaired**. Repair leaves it on a majority
of its first nodes, so that they cannot found a second one. The operator had removed two of the five, so the third, which died, kept its place for ever. The rule
now ends once any of them is removed. The simulator had missed it because its nodes all come back; the test is in `orders.rs`.

And `--upheavals` found a **node that never rejoined** (1 seed in 15,000). It held no replica, and came back wiped after every other node of its cluster file had gone.
It knew nobody, and nobody had a reason to call it. The root's leader now calls each silent node once a second (`orders.rs`).

## Options weighed, on paper

- **Refuse two replicas.** A pair survives no failure, so it buys little. But the root passes through two voters as it grows from one, and the fix was small.
- **Joint consensus.** It shortens a move, but the argument about forgotten votes would have to be made anew, for two sets of voters at once.
- **The signpost in the log**, in place of the replica. A group has one base, so the node would have had to give up the replica that it keeps. A file of one line does not.

The price: a move waits for the root after each step, and a pair whose learner is dead does not get over a restart until the learner's node answers, with any disk.

## Making chance find them

`holdfast-sim --upheavals` replaces some of a group's members, stops at a random step, cuts a member off, spoils one disk, restarts nodes, and keeps away the newcomers.
Removed nodes are taken back in, pairs come often, and at the end a node dies for good and is replaced, the removed nodes go, and the rest restart with one more spoiled disk.

| protocol | seeds | failed |
|---|---|---|
| before these fixes, ordinary seeds | 100,000 | 3, none of them in a move of replicas |
| before, `--upheavals` | 5,000 | 4: one wrong answer and three groups blocked for good, all of them pairs |
| after, `--upheavals` | 40,000 | 0 |

Those runs lacked that ending. None of the 5,000 seeds found the two revivals or the lost home, so the scripts still find what chance does not.

## What is still assumed

A removed node with a spoiled disk has caught up once it has heard from the root. If every node that a cluster file lists is removed, and all come back with old disks
and no way to the real cluster, they are that cluster as it once was, and nothing can tell. And if all the root's first nodes start together with empty disks, removed or not, they
found a new one, unless their cluster file lists added nodes. Waiting a moment to be called would make that rarer; we did not try it.
