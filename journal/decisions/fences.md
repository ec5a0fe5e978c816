# A fence has a place in the serial order

**The problem.** Two runs on real processes applied a fenced program's write. In `late-fenced-write`, a partition parted a home
from the root, and a program died with a prepare in its kernel. The root fenced it. Over 5 s later a reader found the word unchanged.
Then the prepare arrived, and committed. In `unheard-fence` it did so over another program's later commit. A home's leader
checked fences against its own view, however old. The only other defence was the sender's: a stamp had to be under a second old.

## What can be promised
"No prepare is accepted after the root has logged the fence" cannot be had. The home would have to ask the root about each prepare,
and could be paused between the answer and its yes. Or the fence would have to wait for every home, and one lost home would stop all fences (P3).
Or a home that has not heard the root lately would refuse everybody, which is a clock deciding, and breaks P5.

It is also more than anybody can use. A program can observe only the order of sections and of the fence. So we promise:

> All that an epoch ever commits is ordered before every section that begins once anybody can know of its fence.

Whoever takes over from a dead program then sees each of its writes, or that write never happens. By this rule alone, a late prepare can still be accepted by a
home at which nobody has looked since the fence. It then commits at a time before the fence, and no committed section can tell that from its having
arrived sooner.

## Options
All but the last were weighed on paper only.

| option | why not |
|---|---|
| Reads and prepares carry their view's version, and a home accepts no prepare older than a version that it has seen. | Knowledge of a fence also travels through data. A try that began before the fence reads the old word at home B, and then the heir's write at home A. It confirms its read at B, with its old version, and B still accepts the late prepare. The version would have to ride with every time in every message. |
| Count the fences in the top bits of a time. | Each fence would pass every home's ceiling, so all homes would stall for a log round. |
| Only the node holds a lease, renewed by the root's pulses. | A home that cannot hear the root stops at the first fence (P5). |
| Only the prepare carries a lease. | A large try on a narrow link outlasts it, every time. |
| **Both, in logical time.** | Chosen. |

Times already flow along every path by which one section can depend on another, and every read raises the home's clock. So a fence is
made a time: each stamp comes with a lease, a home proposes nothing past the lease, and the stamps leap past all leases when an epoch
ends. It is the ceiling's argument again, with the program in the deposed leader's place. The cost is eight bytes and a comparison for each prepare.
The first option's counterexample is the test `a_try_that_saw_the_aftermath_of_a_fence_at_one_home_closes_the_others`, and
[the model](model-reads.md) checks the rule.

A lease is 2^17 stamps: an eighth of a home's ceiling step, so that one leap passes no ceiling, and twice a moving slot's leap, so that a move ends no lease.

## What we got wrong on the way
- **We trusted a program that leaves.** Each leap costs others the tries that it overtakes, so at first a leaver that knew all its outcomes caused
  none. Then programs could [have copies](../../crates/core/client/clients.md#copies-of-a-program), and a leaver cannot speak for its copy. We noticed, and patched only the case of a restore; the
  model's counterexample made plain that this was the old mistake of believing the sender. Now every end of an epoch leaps. Leavers end in batches, one a second
  after a burst of 16, so that the 2^48 stamps last for 68 years of constant coming and going. We forgot the programs that die or exit without leaving, which [a review](../runs/bugs-review-2.md#time-fences-and-moves) found.
- **A leap made tries lose that had no rival.** For up to 100 ms a home could learn of the leap from a reader, before the root's pulse had renewed its own lease. Now
  such a prepare waits for that pulse, if the root is being heard.
- **A failover of the root voided every older lease for good.** That was simple, and `trap_04` failed: it holds a live program's prepare across a failover and expects it to commit.
  Now older leases are extended again as soon as the new leader has heard from every compute node, or fenced it.

- **"Before anybody is told" rested on the leader being the first to apply.** A node with 128 MiB waiting for its disk stopped applying entries, even as the root's leader.
  Once `status` showed a follower's own view, a fence could be seen there while the leader still issued the stamps from before it. We found this by reading and then staged
  it. No seed has so large a backlog. The root's entries are now always applied as soon as they are committed.

## Five seconds (P3)
The rule above says what a fence means, and nothing about when it comes. We found four ways in which a dead program's prepare could be accepted after 5 s.
Each has a test in `fences.rs` and a planted bug.

| the fence is late because | now |
|---|---|
| a new leader of the root starts every timer afresh | Silences are logged in steps of 0.5 s. The successor carries them on, and leaves at least 1 s to be found. |
| the program's last beats arrive late | A beat puts the fence off by at most twice the time that its sender has lived since the beat before. |
| the root had no majority | A new leader starts above every lease, and extends none of them until it knows who lives. |
| the root issues stamps, but cannot write its log | The stamps leap one tick after the fence was proposed, whether or not it has committed. |

## A home that hears from nobody
The four above all work by raising a home's logical clock. A home that is cut off from the root, and that nobody visits, still accepted a dead program's prepare at any later time.
No committed section could tell, but a try that was still open could, and so could `status`. P3 says 5 s, and a bound in seconds needs a clock. We let one in on the terms that it can
only delay or drop a message, which the network may do anyway. So the models need no change.

| option, all but the last on paper | why not |
|---|---|
| Refuse all prepares while the root is not heard. | P5. |
| Send the time of day with each prepare. | Two machines' clocks would have to agree, or nothing commits. |
| Have the coordinator work out the home's clock from an old reading and its own clock. | It saves messages, but a jump of the coordinator's clock would make a prepare look young. |
| Refuse a prepare whose echo of the home's clock is old. | A large try on a narrow link would be refused every time. |
| **Hold it, and ask its coordinator for a young echo.** | Chosen. |

The coordinator's question about the outcome is right behind a slow prepare, and would close its id. So the witness leaves that question unanswered while it holds the prepare.
A node's usual clock stands still while it is paused, so the echo uses the driver's. The cost is about five bytes and a comparison for each prepare, and two small messages every 0.75 s on a route in use.

The guard hides the leases from any test whose prepare is over 2 s late. So the older tests in `fences.rs` run without it, and so do half of the seeds that check no time bounds.

## Why it was missed
`trap_08` and the simulator's stale writer both let the home hear of the fence, and the wiretap objected only to a yes from a leader that *knew* the
epoch to be fenced: it checked the mechanism, not the promise. The checker does judge the promise, but only under single faults, and this needs two.
[The journal of the simulator](simulator.md) even recorded that no seed in 1,500 noticed when fences were ignored altogether, and we took a staged test for the cure.
Now [the oracle](oracle.md) compares every commit's time with the stamps that follow its fence, in every run.
