# A command is a stale writer too

**The problem.** A reading of the code found three ways in which a restore destroyed data, and each was reproduced on real processes:

- One that was paused, fenced and woken joined again, and wrote the backup over later commits.
- A second one waited for the first to end, and then wrote into the open cluster.
- One that found another at work gave up, and reopened a cluster that held a small part of the backup.

The cause was one: the right to restore was a flag that the restore set on itself (`Join { restores: true }`), and "open the cluster" was an order that
anybody could give. All the checks were the command's own, made before it acted.

## Options
These were weighed on paper.

| option | verdict |
|---|---|
| The command checks again before each write | No. It can be paused just after the check. |
| A ticket in the view, with which its holder may rejoin | It would let a restore outlast a pause. But it still has to close the cluster before it can know that it is empty, so it needs a way to reopen, which was the third bug. And a copy of the process has the ticket too. |
| Each write validates a guard word in the space | Not by itself: the root cannot see the word, so it would not stop a stale order to open the cluster. One was added later, against [copies](copies.md) of one restore. |
| **The right is one epoch, held alone and never renewed** | Chosen. Homes already refuse a fenced epoch, so they need no new rule. While it lasts nobody else can write, so the restore can look first and mark afterwards, and giving up is just leaving. |

The price: a restore that is silent for 3 s has to be run again, from the start. So it was before, if it was killed.

**Emptiness** used to be a count of pages in `status`, which misses the undecided tries of a dead program. Now it is a read of the whole space, at a stamp.

**Leftovers.** "A second run writes the very same bytes" was wrong. The file is read twice, and if it is overwritten in between, the restore fails only after it has written
the other file's pages, under the first one's checksum. Running it again with the right file then opened a mixture. Each restore now begins by zeroing the whole space, in one section.

**A mistake of our own.** A restore whose look at the view missed a program that had just attached was refused its epoch, rightly, but then waited 10 s and blamed the root. A test met that under load. A refused restore now looks again.

## Siblings
Asking of every command "what if it sleeps here for a day?" found two more, and a test showed each on the old code.

- `remove`, `add` and `restart` compared their wish with the view in a loop, until nothing was lacking. Each order was safe against being late, but the loop made new ones. A
  `remove` that woke after an `add` had undone it removed the node again. Now an order carries a ticket, and a command stops once the view's last ticket is its own, or anybody else's since it began.
  Of two commands that are given at the same moment, one may now have to be run again.
- A `backup` that woke after a later one had been written to the same name replaced it. It now replaces only the file that it found at its start.

A woken `add` could also write an older list of nodes over the cluster file; it now reads the file again first. That one was only read, and has no test. Cut, changed and spliced backup files were already refused by the chain of checksums.

## Why it was missed
Every test paused programs and nodes, and none paused a command. The one test of a restore that dies did not run a restore that died: it set the view's mark directly. The simulator had no restores at all.

The command's tests now run it a millisecond at a time, and stop it when `status` shows the wanted state (`mistakes.rs`). All seven fail on the old code. The simulator's `--restores` starts restores
that never check their turn, among programs and faults. 10,000 seeds passed. With a bug planted, of 500 seeds:

| planted | seeds that fail |
|---|---|
| a restore may join again | 31 |
| any restore may open the cluster | 0 at first, then 74 |

The zero was the test's fault: its restores asked to open only after their last write, so hardly any did so late. Now those that have lost their turn ask too.
