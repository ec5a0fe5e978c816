# Checking reads, caches, fences and moves under deposed leaders

**The problem.** The [commit protocol](model-check.md) was model-checked, and no reading of the code made it lose a write. That
model has no data and no time in it, and four wrong answers were found in exactly what it left out: a cache that kept an old value
(`stale-cache`), a deposed leader that shipped old pages into a move (`stale-shipper`), and a fenced program's write that was
applied late (`late-fenced-write`, `unheard-fence`). The old model did check fences, but only that a leader *elected after* a
fence obeys it. It asked nothing of a leader that had not heard, so it could not fail there.

**The choice.** Five small models, written from the code and not from the document. The document said that a leader "promises
nothing past a ceiling", and a model of that sentence would have held. The code had one time in a notice that the sentence
did not cover. One model of everything was not tried, since the first draft of a single part already ran to millions of states.

| model | follows | must hold |
|---|---|---|
| `stamps` | `stamps.rs`, `root/leader.rs` | a believed stamp exceeds every time known when it was asked for, and names as new a view; no lease outlasts a fence |
| `reads` | `home/leader/{reads,commits}.rs`, `compute/attempt` | every span that any leader could give is true, after all later commits too; one serial order that respects real time |
| `cache` | `home/feed.rs`, `compute/cache` | whatever a look-up could return is true |
| `fences` | `lease.rs`, with the tries of `reads` | if a fenced try commits, it comes before every try that began after the fence |
| `moves` | `home/leader/moves.rs`, `home/tenure.rs` | one holder, which has the last committed write; spans are true across the cut; stamps stay above commits |

The serial order is searched for among the values that the tries saw, and knows nothing of their times. So a fence is
judged as a program would judge it, and the same property serves for the former rules, which had no leases.

## What it finds with the former rules
Tests demand each counterexample, and check its steps against the bug's story.

| bug | steps | found after | the story |
|---|---|---|---|
@BUGS@

The second row had not been reproduced before. A deposed leader that begins to give a slot away lists its pages with the
time of the cut, which lies ahead of its clock on purpose. So the cache is poisoned with no prepare at that leader at all. The
cap on every time in a notice closes both ways.

With the new rules nothing fails, and the models found no new hole. Of their 69 rules, 65 can each be left out alone, and a
test demands a counterexample of a named property for each. The other four are two pairs of defences, and the tests show
that either of a pair is enough: the cap on a notice at the home or in the cache, and the check of a shipment's source at the
sender or at the receiver.

## Making it small enough
The first draft of three of the models could not be explored in a test. Each cut below keeps every run that matters.

| model | scope | before | after | what changed |
|---|---|---|---|---|
| `cache` | 1 write, 1 page, 1 notice, 1 election | 453,997 | 43,106 | Nothing that the cache does affects the home, so the home acts first, is forgotten, and then the messages arrive in every order. |
| `reads` | 2 writers, 1 election | 108,134 | 20,857 | A deposed leader hears every stamp at once, and gets no prepares. A try has its stamp from the start. |
| `moves` | 1 move, 1 write, 1 election | 73,204 | 25,789 | The same two changes to deposed leaders. |
| `stamps` | 1 election, 1 change of the view | 7,166,318 | 760,969 (a fence), 1,026,145 (a move) | A grant is remembered only as too low or not, a believed one ends the run, and mirror images are left out. It also counts to 5 and not to 6. |

Two things were so from the start. No step asks a leader for a span: after each step, all that every leader *could* answer is
noted. And in `moves` a leader has no view of its own, but may act on any that the root has ever had.

## Wrong guesses
All five models held at their first run, and what should be possible in them was seen. That showed less than it seemed to.
Leaving out each rule then found three places where they were too tame to fail.

1. A read that had to wait was a step that was not taken. But in the code it raises the leader's clock, and that is what gets the
   ceiling raised. So in scopes without pulses no read above the first ceiling was ever answered, and **the former rules passed**
   the scope that was written for `late-fenced-write`.
2. A ceiling lay one stamp ahead of the clock. Any new stamp reaches that, so a new leader that ignored the ceiling did no harm.
   It now lies two ahead.
3. Two tries that each write what the other reads cannot show that a commit must raise the clock. It takes a write that follows
   another.

A test of a counterexample was too kind as well. It asked for a read and then the late prepare, and passed on a run in which
the read was still waiting. That is a bug too, but not the one that had been seen. The test now holds the prepare back until the
reader has returned.

## What holds
`make test` visits @SMALL@. These were run once, with `cargo test -p holdfast-model -- --ignored`,
each on four threads of a busy machine. In a *quiet* scope clocks rise only by what its own tries send.

| model | scope | elections | states | seconds |
|---|---|---|---|---|
@LARGE@

## What is still left out
- **Pages have one line, and homes one page.** So no times of lines, no adds, no zeroed pages that are swept, and no reads of several
  extents. Old versions are never dropped, so neither are pinned readers. `versions.rs` has a test of its own, and the simulator's oracle
  checks the real spans.
- **The models meet only on paper.** Each takes the others' results for granted. No one scope has a fence and a move, or a try that reads
  through the cache, and in `cache` a move is only its cut.
- **Forced homes and forced roots**, which lose committed entries, and changes of a group's members, the root's voters among them.
- A node that leads twice, and keeps in its state a decision that it had enacted and not logged.
- Relays, backups, claims, and waiting for a change.
- **Time.** Nothing here shows that anything ends, or how soon: not P3, P5 or P6.
- It is still a second text beside the code, and nothing but care keeps the two alike.
