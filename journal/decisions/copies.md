# Two processes with one memory

**The problem.** Two copies of a program, resumed from one snapshot after its fence, both got `HF_OK` for commits that never happened. A compute node was known by a random number
that it drew when it started. The root gave both copies the epoch that it had for that number, and nodes sent each answer to whichever had dialled last.

That is the easy case. A copy may also resume while the epoch is live, with open tries that have their stamps, and with no way of knowing that it is a copy. Its first
prepares go into dead sockets. It then reconnects, asks the witness about its id, and hears of the other copy's commit.

## Who is speaking
The options were weighed on paper. Nothing in the process's memory will do, and the kernel's random numbers may be part of the snapshot. Only a connection cannot be copied.

| option | verdict |
|---|---|
| Draw a new number for each join | Cures the case that was found. Not copies of a live epoch, nor of a join that is under way. |
| Any new connection ends the epoch | Sound, but each node's failure, and each first call on a node, would fence every program. |
| Bind the epoch to a connection to the root, and move it by a logged compare-and-swap | Puts a log write for every compute node into each failover of the root. And a try that has its stamp needs the root no more. |
| Salt the requests' numbers, and ask again after each new connection | Every kind of request would have to take part, and two copies would keep replacing each other's links. |
| **The listener names each connection** | Chosen. Answers, epochs and letters through gateways all go by that name already, so one change in the greeting covers them. |

One message does cross from one node's name to another's: a follower's report, which goes to the coordinator that the leader named. All of a process's names share 20 bits for that. A report that
reaches the wrong process is harmless, since it says which try it is about.

A name costs this: answers to a connection that has been replaced are dropped, where they used to follow the process, and a join that is repeated on another connection may leave an unused epoch, which is fenced after 3 s. The simulator gives names as the transport does, and its bounds on time still hold.

**Spares were a way round the names.** A [spare](../../crates/core/wire/wire-format.md#hedged-connections) joins a link by saying its name, which a copy knows. So a copy that resumed while a link counted as lossy dialled spares, spoke in the original's stream, and
got the original's answers. We could have had the node send a number by the spare, to come back by the link, but that costs a round trip on the very link that loses packets. A check of the address fails behind NAT. Instead the dialler waits until its kernel has
heard anything on the link since the spare was connected. In one chaos run of 100 s with `lossy-compute` and `loss-everywhere`, the slowest section then took 0.79 s. What is left: a network that gives a link to one copy, and a spare from before the snapshot to the other, still mixes them.

## A live epoch
No node can refuse the first words of a copy, since they are just what the original would say after losing a connection. So sharing is made harmless, and then ended.

- **Ended.** A beat claims an interval of beats for the newest name. Intervals of one process never overlap, however late or often they arrive, so an overlap is proof, and it passes through relays unchanged. A window of recent beats at the root was the first
  idea, but it cannot tell a very late beat from an old snapshot.
- **Harmless.** Each key has a tag of 32 bits. Hashing the operations alone would not do: two copies that both add one to the same counter would both be told of one commit.

**The outcome of a try in doubt** was the hard part, since a witness keeps one bit for each id. Keeping every tag for the two minutes that outcomes are kept would take some 150 MB for each copy of the data at 250,000 sections/s. A digest of the tags
for each 64 ids would be small, but the coordinator would have to keep all its own. Coordinators now acknowledge their tries, so the witness keeps a tag only until then: about a second's worth.

With names, tags and the check of beats in place, but not yet this, the simulator's first run failed about one seed in two: a copy was told of the other's commit. So names alone, which are enough for the case that was found, would have left the likelier one.

A program that left with nothing in doubt used to spare the others a leap of the stamps. A copy from an earlier snapshot could say that of an original that had died in mid-commit, whose
prepare was then accepted after the fence; a staged test showed it. Believing it only on the connection that joined cured that, but not the same with the roles swapped. Now every leaver is fenced like any other.

**What is left.** An id is drawn without asking anybody, so two copies draw the same ones until they hear of the fence, and a third program that asks about one is told of whichever try committed. A copy that
was in doubt about an id which the other has acknowledged can only be told that nobody knows. And a commit that was sent before the snapshot is rightly reported to every copy.

A restore may be copied too, and its right is its epoch. Only the speed of the fence would keep one copy from opening the cluster just after the other had zeroed it. So its sections also validate a note, in the space, of the pass that it has reached.

**The cost** for each commit is one hash of its operations, up to five bytes in each message that names the try, and an entry in a map at its witness. We tried to measure it with `rewrite` at 4,000 sections/s on three nodes, on a machine
at a load average of 60. In three runs of 8 s each, the nodes took 5.0 to 5.1 s of CPU before and 4.9 to 6.8 s after, and the median latency ran from 7 to 68 ms. That settles nothing; it needs a quiet machine.

[A later reading](../runs/bugs-review-2.md#a-third-reading-of-outcomes-and-copies) found two gaps in this: intervals that need not overlap for a long time, and a copy that asks about a try that it knows to have failed.

## Why it was missed
"A random number is unique" was an assumption that no page stated, and the simulator built it in: a compute node's name was its index. A thread there is a future, which cannot be cloned, so
a program that is to be copied now has mirrors from its start. They get the same inputs and are not heard, and a snapshot takes one away (`--copies`). 10,000 seeds passed. With a bug planted, of 500 seeds:

| planted | seeds that fail |
|---|---|
| beats are not compared | 266 |
| a coordinator believes "committed" without the tag | 233 |
| all tags are equal | 157 |
| a witness accepts a second try under an open id | 0 |
| an abort leaves its id open | 0 |

The last two need both copies' prepares to arrive within one commit, in the right order. Staged tests catch all five.
