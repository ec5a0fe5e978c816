# An oracle for every claim about time

**The problem.** 180,000 seeds passed while one network fault could poison a cache for good. The simulator's judges saw what reached a
program, and what contradicted itself on the wire. A span that is too long does neither, until a reader with a stamp inside the gap happens by.

## The oracle
It rebuilds what the memory truly held at each logical time, from the prepares that were sent and the commits that were decided (`sim/src/world/oracle`). Against that it checks

- the span and bytes of every read, and every confirmation;
- every notice, for each page that it lists or leaves out, whether or not a cache still has the page;
- all that each cache believes, after each round;
- the listings and scans of backups;
- every commit of a fenced epoch, against the stamps that followed the [fence](fences.md).

A sole participant tells nobody its decision, so the replicas report commits to the oracle from within, in builds with debug assertions only.

It began as an option, and judged only runs that had healed. It need not wait: a commit that nobody has decided still holds its locks, and no claim
reaches past those. So it is now part of every world, the staged tests' too, and judges when the world is dropped or the operator forces a group on.
The staged tests then took 26 s instead of 22, in one run each on a busy machine.

## Wide storms
`--wide` draws what ordinary seeds seldom do: up to four homes, slots that move again and again, warm caches, and readers that outlast a failover. Its plots
are about a process that acts on some things that are new and some that are old. A leader sleeps, and wakes to hear everybody but its own
group. Links are reset, or late. Leaders are struck one after another. A slot moves away from a sleeping leader, who wakes as it moves on. A program is fenced with its prepares on
their way, while no node hears the root. The ordinary zombie, too, now hears the root half of the time.

| planted bug | wide seeds that catch it, of 500 | by |
|---|---|---|
| a notice lists a time past the ceiling | 3 | the oracle twice, the checker once |
| any home may ship a slot | 8 | a move that never ends |
| a home ignores the lease | 18 | the oracle |
| the stamps do not leap at a fence | 17 | the oracle |

`make test` runs 500 wide seeds, and demands that wide seeds catch each of these four.

    cargo run --profile sim -p holdfast-sim -- --wide --seeds 10000

Before the fixes, the first form of these storms failed 24 seeds in 3,000. After them, 16,500 wide seeds passed, in five batches on the code as it then was, 1,500 of them
with cells. A thousand take about 165 s of one core on a busy machine. They found nothing that the staged tests had not, and none of [the holes](fences.md#what-we-got-wrong-on-the-way) that reading found
in the first leases: they have no program that leaves behind a copy, no root with a huge backlog, and no bound on time.

## Where the simulator itself was wrong
- **The oracle missed a commit that nobody lived to decide** (`--calls`, seed 5188). A blind add was acknowledged on two reports of `Held`. Two of its home's three disks were emptied, one before and
  one after, so the home rightly stayed blocked, and the third disk held the entry unapplied. The oracle now takes the time of a section or a batch from its votes, but only while one of its homes has no leader, and
  never if its sole home has served in a later term. It then judges all claims against that commit too. In 400 reckless seeds it learnt five so, and wherever it knew a time both ways they agreed.
- **We thought that large clusters had too little time to recover, and were wrong.** With 24 nodes, 6 storms in 100 were "not whole" after 30 s. The operator had replaced most nodes, and the root was
  still moving homes, two at a time. So for a while each eight homes got 30 s. But the moves were mostly idle, and the limit is 30 s for all again. With `--nodes 24 --regime storm`:

  | | seeds that failed |
  |---|---|
  | as it was | 2 of 60 |
  | a leader that is leaving waits one failover time for its successor, not the 2 s that keep a preferred leader from swinging back | 2 of 200 |
  | a group that only drops its old replicas does not hold up the next move | 1 of 200 |
  | a leader that is leaving does not hand over to another leaver | 0 of 400 |

  The last rule had no staged test. One showed that the lead still went to a leaver that was the root's first choice, which is now ruled out too.
  The time still grows with the homes, and with their data. Replacing every node under 24 homes of five replicas on the slowest machines leaves only seconds to spare, so some seed of a larger cluster may miss the limit.
- **`--upheavals --nodes N` spoiled the only copy of a disk.** It skipped the step that gives every group a second replica. 3 seeds in 60 failed by it, one with a fractured read.
- **The plot that lets minutes pass did not.** A compute node counts a jump of its clock as a pause of one second at most, so its witnesses never forgot. Once outcomes were [kept until
  acknowledged](outcomes-in-doubt.md), "forgotten" was answered 7 times in 2,000 seeds, and the test of coverage failed. The clock now jumps a second at a time: 3,744 times in 1,000 seeds.

## 200,000 wide seeds at `8c235c3`
Seeds 0 to 199,999 ran, in 25 parts. None gave a wrong answer, and one failed: in seed 156138 a disk that had rotted was still damaged after the scrubber's time.
The disk had no hole and no lost page, but a start would not have known where its log ends. So the damage probably lies past the end, in a segment that the scrubber does not read
and the idle log had not reached. It is not fixed.
