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
| `stale-cache` | 12 | 430,672 states | A deposed leader accepts a prepare above its ceiling, and lists the page as holding until then. Its successor has written it. |
| the same, by a move | 11 | 853,203 | The deposed leader lists the page for a cut that never takes effect. |
| `stale-shipper` | 24 | 129,716 | A home's deposed leader sees a move between two other homes. Its shipment outranks the true one, and clears the slot. |
| `late-fenced-write` | 11 | 610 | A reader begins after the fence, finds the word unchanged and returns. Then the prepare arrives. |
| `unheard-fence` | 10 | 1,259 | The same with a writer, whose commit is overwritten. |

The second row is not among the cases that had been reported. A deposed leader that begins to give a slot away lists its pages with the
time of the cut, which lies ahead of its clock on purpose. So the cache is poisoned with no prepare at that leader at all. The
cap on every time in a notice closes both ways.

With the new rules nothing fails. Of their 68 rules, 64 can each be left out alone, and a
test demands a counterexample of a named property for each. The other four are two pairs of defences, and the tests show
that either of a pair is enough: the cap on a notice at the home or in the cache, and the check of a shipment's source at the
sender or at the receiver.

## A hole where two fixes met
The first version of the leases saved the root's leap for a program that left with nothing in doubt, since each leap costs others
the tries that are on their way. The model agreed: it held with that exception, and failed if a program in doubt was given it too.
But meanwhile the root had learnt to live with copies of one program, which share an epoch. A leaver cannot know what its copy
has sent, so the failing case was reachable after all. We saw it on reading the two changes side by side, with that counterexample in mind, and
staged it in the simulator: a dead copy's prepare was accepted 5 s after the original had left. No search found it, because the
model had one program for each epoch. Now every end of an epoch leaps, in the code and in the model. The test is
`a_dead_copys_write_is_not_applied_long_after_the_original_has_left`.

## Making it small enough
The first drafts were too large for a test. Each cut below keeps every run that matters, by an argument in the code's comments.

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
Leaving out each rule then found three places where a model or a scope was too tame to fail.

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
`make test` visits 26 scopes with 8.7 million states in all, and finds every counterexample, in about 25 s. These were run once, with `cargo test -p holdfast-model -- --ignored`,
each on four threads of a busy machine. In a *quiet* scope clocks rise only by what its own tries send.

| model | scope | elections | states | seconds |
|---|---|---|---|---|
| `stamps` | a fence and a move | 1 | 5,947,937 | 16 |
| `stamps` | up to stamp 6 | 2 | 8,050,728 | 19 |
| `stamps` | a fence | 2 | 30,898,704 | 95 |
| `reads` | two tries count up a word, and a third reads it | 1 | 6,945,583 | 22 |
| `reads` | the same, quiet | 2 | 3,247,301 | 13 |
| `reads` | a write to two homes and a read-only try, quiet | 2 | 801,071 | 3 |
| `reads` | a write to two homes, and a writing try that only reads | 1 | 35,891,993 | 209 |
| `reads` | each of two tries writes what the other reads | 1 | 8,926,730 | 37 |
| `reads` | two writes that only real time orders, and a reader | 0 | 268,332 | 1 |
| `reads` | a try that reads one home and writes the other, a blind write and a reader, quiet | 1 | 4,421,845 | 20 |
| `cache` | 2 writes, 2 pages sent, 2 notices | 1 | 5,815,550 | 19 |
| `cache` | 2 writes | 2 | 4,161,557 | 24 |
| `cache` | the slot is given away | 1 | 1,804,035 | 11 |
| `cache` | 2 writes, 2 pages, 2 notices, another page changes | 0 | 1,692,386 | 5 |
| `cache` | 2 pages, 2 notices, a feed that overflows | 1 | 4,213,896 | 18 |
| `fences` | one home, a reader | 2 | 3,117,346 | 11 |
| `fences` | two homes, a reader, a further stamp | 0 | 2,277,029 | 13 |
| `fences` | two homes, a reader | 1 | 11,042,865 | 49 |
| `fences` | a third try learns of the fence only through another home | 0 | 25,440,303 | 104 |
| `fences` | the same, quiet | 1 | 6,781,464 | 42 |
| `moves` | one move, 2 writes, a shipment that starts over, a purge | 1 | 2,782,640 | 16 |
| `moves` | one move | 2 | 1,794,979 | 8 |
| `moves` | on to a third home | 1 | 2,845,295 | 19 |
| `moves` | the same, 2 writes, quiet | 1 | 843,488 | 4 |
| `moves` | on to a third home, quiet | 2 | 8,312,082 | 59 |
| `moves` | one move, and a range is zeroed | 1 | 2,790,044 | 11 |
| `moves` | on to a third home, a range is zeroed, quiet | 0 | 181,450 | 1 |
| `moves` | there and back, a range is zeroed, quiet | 1 | 7,724,088 | 33 |
| `moves` | there, back and there again, quiet | 1 | 575,926 | 3 |
| `moves` | the same, with only the receiver's check of the source | 1 | 946,798 | 4 |

The two writes that only real time orders were also begun with pulses and an election. That run was stopped unfinished, with no
counterexample so far. The quiet scope with an election is in `make test`.

## What is still left out
- **Pages have one line, and homes one page.** So no times of lines, no adds, no zeroed pages that are swept, and no reads of several
  extents. Old versions are never dropped, so neither are pinned readers. `versions.rs` has a test of its own, and the simulator's oracle
  checks the real spans.
- **The models meet only on paper.** Each takes the others' results for granted. No one scope has a fence and a move, or a try that reads
  through the cache, and in `cache` a move is only its cut.
- **Forced homes and forced roots**, which lose committed entries, and changes of a group's members, the root's voters among them.
- A node that leads twice, and keeps in its state a decision that it had enacted and not logged.
- Copies of one program, relays, backups, claims, and waiting for a change.
- **Time.** Nothing here shows that anything ends, or how soon: not P3, P5 or P6.
- It is still a second text beside the code, and nothing but care keeps the two alike.
