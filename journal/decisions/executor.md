# The executor: running everybody's calls on one copy of the busy lines

## The problem
Linked queues of skewed popularity made 900 sections a second on FLEET, with threads still waiting after 100 s. A busy head serves one section for each turn
across the network. Fair waiting later showed that ceiling to be 70 to 85 turns a second ([fair-waiting](fair-waiting.md)), so no tuning of plain sections could do.
A model of the alternatives, made before any code, gave 3,000 a second for plain batching, and over 100,000 for an executor that keeps its lines, runs the next batch
while the last commits, and fetches ahead along pointers. [crates/core/client/calls.md](../../crates/core/client/calls.md) describes what was built, and
[calls-exactly-once](calls-exactly-once.md) the witness.

## Choices
The first three were made by reasoning. Their rivals were not built, so there are no figures for them.

**A call is a try that somebody else prepares.** The executor could have answered callers itself, with a table of results in the space. Then it would have needed a
fence of its own, and its death a recovery of its own. Making the witness a participant of the batch reuses the commit protocol whole, and no answer depends on who executes.

**Its own store of lines, and ordered sessions, in place of the process's cache.** The cache learns of changes by asking, and tells nobody what it holds. A batch of a
thousand calls needs the opposite: the home must know the lines, so as to keep other writers off them. With one ordered stream for each home, "what does a procedure see" has a
one-line answer: the least time that the homes have vouched for.

**One read time for a batch.** The batch waits until each home has vouched for its time. A read time for each line would save that wait, and would change the prepare and its model.

**Holds are advisory.** They lapse on silence or an overdue recall with no agreement at all, because validation still decides.

**Who yields a line.** Four rules were run, in this order.

| rule | what happened |
|---|---|
| give a recalled line back at once | Two executors took lines from each other for ever, at 37 calls a second. A call never had all its lines together. |
| keep it for a fixed time | Two gathering calls each waited for the other's lines, until the time was up. |
| decline a call after eight setbacks | A declined call is a plain section, which recalls the busy line and sets back the rest. On RACK: p99 19.7 s, slowest 27.5 s. |
| the older keeps it for 150 ms, and the younger yields at once | Calls of 6 and 12 s on RACK; see below. |
| the older keeps it until it has all its lines | An executor that was cut off from one home kept its lines at the others for 600 ms each. A simulated section took 2.5 s. |
| the older keeps it while further lines keep coming | Kept. |

## What failed, and our wrong guesses
- **Turns by age first made things worse:** 10 of 800 simulated runs missed the 2 s bound, where 4 had. We guessed at read-mostly lines, and that was wrong. A trace showed a priority inversion. A
  young call missed a line first, so the fetch had its age. The oldest call then waited for that fetch, behind a rival of middle age, which was waiting for the oldest call's lines. Each
  such knot lasted 150 ms. Now an older call raises the age of the fetch (`Order::Urge`). That left 3 failures of 800, all of the next kind.
- **An executor that could reach its witnesses, and not some other home, kept everybody's calls** for as long as the cut lasted: 7.8 s and 9.1 s in two runs. Declining those calls would have brought back
  the collapse above. Resigning would have had executors resign in turn whenever a home is down for everybody. So it only reports its reach, and is replaced by one that does better. 0 of 800 fail.
- **Holds were broken at once under contention.** The home kept a queue of recalls by time, and an old entry for a line that had been returned and fetched again broke the new hold. The time now lives with the recall.
- **Two volunteers for one procedure** froze a busy line for 11 s at its start: the younger kept the calls that it had been handed. The witness now takes them back.
- **Fetching whatever a call's input points to** took lines that calls only add to, and made their owners wait. The executor now learns which words of an input have led to misses.
- **Crawling everything behind each busy line** fetched 400,000 lines a second on many queues, most of them barely busy. It now goes deep only where eight calls are waiting.
- **The heap's books were read once,** so after a slot had moved the crawler knew no object's length there, and the rate fell to 8,200 a second with calls of 7.5 s.
- **We expected the network to be the limit.** It is the executor's one thread: 35 to 57 µs for a call of `queues`, mostly waiting for memory. Huge pages and an index by groups of lines helped. That sets 20,000 to
  25,000 a second on RACK, and the goal of 100,000 needs several threads, or runs that overlap their cache misses.

## The calls of 12 s
One RACK run in three had a few calls of 6 and 12 s, with no fault. We guessed at the limit of 1,024 stops, logged that, and saw nothing. Guessing had to stop, so the library got a slow log
(`HOLDFAST_LOG_SLOW_MS`), which lists each wait of a slow section or call, in its caller and in the executor. The first run with it showed the cause.

A section waited for many lines *at once*, and an older call in the executor gathered the same lines *one by one*. The call kept each for 150 ms after its recall. On a loaded executor a miss took 20 ms, so it needed
more than that for its fifteen lines, gave the first ones back, and fetched them again. The section never found all free together, and the call never had all together. One such pair took 722 steps.

Two things made such wide reads. A retry fetches all that its last try read, which is sound. And a try that had missed a page three times read the whole page as its own, and so recalled other queues' lines. That
is now a guess that waits for nobody ([following-pointers](following-pointers.md)).

The cure was to limit each wait, and not their sum. We first removed the timer altogether. That uncovered a second fault that it had hidden as a pause of 150 ms: a call could "keep" a line that was already leaving, and that it could use only after it had left. Without the timer
2,400 threads stood still for good, and 2 of 100 seeds failed. The simulator had missed the first fault since its calls gather a handful of lines over a quick network; `calls::gathering` now stages a slow one.

The seeds then found a sibling, with the ages the other way round: a wide read that had lost its place in line still waited for holds, and two executors passed its lines between them for 4 s. Such a read now recalls them and does not wait.

| `queues --calls` on RACK, 10,000 threads that pause 400 ms | sections/s | p99 | slowest | round trips a section |
|---|---|---|---|---|
| as it was, 60 s | 20,000 | 406 ms | 2.7 s | 8.7 |
| homes follow pointers, 40 s | 19,700 | 565 ms | 12.4 s | 4.0 |
| and no timer, the home's leads, and admission, 30 s | 21,300 | 203 ms | 0.8 s | 4.0 |

## Collapse under a backlog
The first run on FLEET offered 60,000 calls a second to a cold executor, and settled at 20,000, with a p99 of 6.2 s. The executor spent 140 µs on a call, against 37 on RACK. It fetched each call's lines on *arrival*,
five seconds before the run; it took every address for crowded, and so fetched whole pages around each missed truck; the owners recalled all that; and every round looked at every open recall. The backlog itself
made the calls dear. Now a call is taken up only when no older one can run, fetching neighbours has to be paid for by their use, and a recall that must wait is looked at again only when something may have changed.

## FLEET
With that, FLEET carried 46,100 sections a second, 13,700 of them in the executor, with a p99 of 770 ms and a slowest call of 2.1 s. The executor's thread used 82% of a core, or 60 µs a call, on a machine that also ran a node and 625 threads.
Its profile is flat: a fifth is the procedures' own reads, which miss the processor's cache.

A faulty run followed, offering about 36,000 a second. We shut its machines down a few seconds before it reported, so it has no rate and is not verified. Its slow log remains. The first executor was on a slower machine and
fell 1.3 s behind. When it was killed, calls took up to 4.9 s, and its successor spent up to 2.8 s on one. Two power losses, a cut and a pause of other machines each cost under 2 s.

So one executor is not enough there. We weighed several on paper, and built none.

| option | why not yet |
|---|---|
| Count fewer lines as busy. | The tail is heavy. Doubling the threshold takes about an eighth of the calls off the executor. |
| One executor for each group of witnesses | Other executors' calls would want the busiest head some 50 times a second, and each would keep it for a batch of 100 ms. |
| A full executor gives up its least busy witnesses, and a call that meets a busier executor's line moves there. | The most promising. It also needs executors to give up a shipment that a call has moved to another's queue, or that queue stalls on it later. |
| A standby that watches the busiest lines without holding them | It would cure the cold start, and not the rate. |

[successors](successors.md) has what was done next, and a verified faulty run.

## Runs
They are in [bench/results/linked.csv](../../bench/results/linked.csv). Each is a single run.

## Left to do
- One executor serves all busy lines of a procedure. Many queues need many executors.
- A C++ call that throws runs again in its caller, and takes the line from the executor meanwhile ([lambdas](lambdas.md)).
- An executor is chosen by its age, and may be on a slow machine ([successors](successors.md#our-wrong-guess-and-what-to-try-next)).
