# Batches side by side, a cheaper call, and keys

## The problem
Since [batched-doubt](../bugs/batched-doubt.md), a batch's calls need a home in common, and an executor had one batch in flight. So 64 independent queues made 35,900 calls a second on one home,
and 4,300 on 64. [crates/core/client/calls.md](../../crates/core/client/calls.md#batches-side-by-side) describes what was built.

## Which runs go together
The first four were weighed on paper.

| option | |
|---|---|
| One batch for all, on which the root votes last. | Every call needs the root, so the guarantee would hold, with the fewest messages. But the root would log every batch, and have to forget them. |
| Keep all runs in order, and send whichever have no undecided predecessor. | Nothing runs twice. But each call that crosses between two busy queues costs a commit, so two queues would be slower than before. |
| Seal all batches at once, when all earlier ones are decided. | Simple, but everybody waits for the slowest home. |
| One open batch for each home. | A call that crosses ties two whole homes together. |
| A batch for each set of runs that clash, and those of one home go as one when they are ready. | Built. |

The simulator chose the constants: 240 threads, 12 homes, flushes of 1 ms, and no time for runs. Each call takes one of 600 heads, of skewed popularity, and two lines at random homes.

| calls a second | one head | a fifth take a second head | all take two of 12 heads |
|---|---|---|---|
| a call holds back younger ones after 2 waits | 23,400 | 19,400 | 8,100 |
| after 8 | 23,400 | 19,900 | 9,200 |
| after 2, and the hottest line's home must be the common one | 23,400 | 19,700 | 6,200 |
| that, after 4 | 23,400 | 19,900 | 6,500 |
| that, and a batch may always take on another wait | 23,400 | 17,900 | 6,100 |
| that, but 2 batches in flight for each home; 4; any number | 25,100; 27,000; 27,900 | 22,000; 23,900; 24,900 | 6,500 |

Sixty lines made 45,100 calls a second on one home, and 45,900 on twelve. We kept one batch for each home, since real nodes are short of processor time, which this does not count.

## Our wrong guesses
- **On real processes the first version gained nothing,** and undid one run for each call. We guessed that a hot queue was being drawn into a cold one's batch, and built the rule about the hottest line. It gained 2% in the simulator, lost a quarter elsewhere, and was deleted.
  The simulator undid only one run in eight, and has no heap. A pop frees its entry and the push takes it again, which wrote a line of the books that eight entries share. And a block that one call had freed went to the very next.
  Treating both took `queues --calls` from 2.0 runs a section to 1.7; most of the rest are misses.
- **A call waited for ever** for a batch that had become part of another. The seeds did not find that, and the first real run did.
- **A last vote held up all later prepares for its home,** so the nth batch in flight would have waited for n rounds. We first designed a message that reserves its place. A second counter at the home does the same.

## Each change by itself
These ran on four crowded cores, where processor time is the only limit and equal runs differ by a quarter. They cannot show what saves a wait.

| change | `queues --calls`, sections a second |
|---|---|
| batches side by side | 4,500 and 5,000 before, 4,100 after: no gain |
| the books, and a cheaper call | 4,100 before, 5,500 after, with other work on the commit in between |
| a cheaper call, with `--one`: lines keep their places, one word to sort by, and only changed words are sent | 13,200 before, 14,500 after, likewise. Packing and ending a batch fell from about 24% of the executor's profile to about 15%. One run made 9,700, with calls of 4.9 s, and we do not know why. |
| with 128 homes, no new stamp while they have yet to vouch for the last | 3,000 and 2,700 before, 3,300 and 3,700 after, in turn |

## All together, on BOX
Single verified runs of 4 s after 3 s of warming, with `--parts 4`, built without LTO. The new build also has that day's work on the common commit.

| sections a second | `94057aa9` | now | target |
|---|---|---|---|
| `queues --calls` | 18,500 | 25,600 | twice: **missed** |
| with 1 home; with 128 | | 19,900; 19,000 | 70% of the former: met, though a single home is itself slower than twelve |
| `queues --one --calls` | 23,500 | 31,900 | 43,000: **missed** |
| `depots` in one process for 3 s, with 1 key; with 8 | | 1,965; 15,770 | six times: met |

## What to try next
We have no profile from BOX, so these come from the four cores.

- A section of `queues --calls` costs 620 µs over all processes on BOX, and the executor's thread had under a tenth of the whole here. Four calls in ten run in their callers, with about seven round trips each. So look there first.
- The executor fetches 11 lines for each call, has 0.5 recalled, and misses 0.6 times. A lower bar for a busy line would trade those against its own thread.
- With `--one`, a quarter of its time is reads that miss the processor's cache twice: in the index, and at the line. And a batch's first round of votes could overlap its predecessor's last.

## Where a call's time goes on BOX
Timers in the executor, from [trials/scheduler.patch](../trials/scheduler.patch). In `queues --calls` a sent call spends 28 ms there: 6 until its stamp is vouched for, 5 on misses, 8 behind the batch before, and 9 in its own.
A batch waits 2 ms to be sent, and the rest is two rounds of votes. The executor's thread is 80% busy at 17,000 calls a second.

| single runs, callers not subscribing | sections a second |
|---|---|
| one batch in flight for each home | 28,700 |
| four | 30,600 |
| one, and a line is busy from 30 calls a second | 29,100 |

A further batch now goes once it has three calls for each that is in flight, so a light load still makes few batches.
**That has shown no gain yet:** single runs then made 25,000, and 26,700 with `--one`, so both targets are still missed. Charging a process's credit for cached lines that others change saved 9% of the CPU in one noisy pair, and is not built.

## A cold executor that never warmed up
One run of `queues --one --calls` on starved cores made 2 calls a second, and its calls took 135 s. The executor had dropped 260 calls after a second each.
On two cores we saw why: calls that had met another busy line of the same queue, such as its first entry, made a small crowd of their own, and were sent back as having waited for their turn.
They had been waiting for lines. As plain sections they then recall what the executor has fetched. Such calls now stay. We saw the collapse only once, so this cause is likely, and not proven.

## Four slow seeds
| seed | what its trace shows |
|---|---|
| `--calls --limps` 882045030 | The slow call is the starved program's own, in its own executor, at 72 ms a step. |
| `--calls --limps` 882017037 | Plain reads wait for 1.4 s at a leader whose link has become narrow, until it is replaced: [narrow-leader](../bugs/narrow-leader.md). |
| `--calls --cells` 882117043 | Sections and two executors fight over the same four lines, at about 80 ms for a round trip. Commits go on, slowly. |
| `--calls --replaced` 882054088 | Only its set-up was read: cells with a packet every 3.4 ms, as in [calls-through-slow-cells](../bugs/calls-through-slow-cells.md). |

Nothing that we read there points to batches side by side.

## The roofline, and three small changes
[trials/call-timers.patch](../trials/call-timers.patch) has the timers, and applies to `6abe633f`. All runs on BOX here were verified, with 3 s after 3 s of warming, and `--one` with `--data 256MiB`.

**One queue is a chain.** Two batches of about 300 calls take turns, and the next is packed only when the last has committed. So the rate is 312 calls over the time from one sealing to the next, and 43,000 needs 7.3 ms.
That took 11.3 ms: 3.2 to pack and sync, and 8.1 for two rounds of votes, in which the queue's home also locks and enacts thousands of scattered lines. It now takes 7.6 to 8.7.
The executor's thread spends 23 µs on a call, which alone allows about 44,000. A quarter of that waits for memory.

**Many queues fill every thread on the way.** The executor is 85% busy with 19,000 calls a second, each of which brings or returns 9 lines and misses 0.45 times. The four I/O threads are over 90% busy.
A call that runs in its caller takes six round trips: stamp, head, the heap's books, shipment, truck and commit.

| each by itself, single runs on BOX | `queues --calls` | with `--one` |
|---|---|---|
| before | 25,300 | 27,500 |
| no whole pages fetched ahead. **Built for calls,** which fetch no neighbours at all | 27,800 | |
| no subscriptions outside the books. The next rows of this column have that too | 27,300 | |
| **rounds of 0.3 ms, and not 2** | 28,700 | 28,800 |
| a shallow crawl of one pointer, and not three | 25,300 | |
| a line is busy from 40 calls a second | 27,700 | |
| 60 sections to an I/O thread | 23,700 | |
| one batch in flight for each home | 28,500, and later 25,700 against 32,000 | |
| followers report to the executor | | 26,400 |

The third change is at the home, which **fetches a long try's lines 32 at a time** as it enacts them, and looks up no hold for a line that nobody has claimed. On four cores, in turn, `--one` went from 15,800 and 15,700 to 18,100 and 17,200.

| together, with that day's other work | sections a second | target |
|---|---|---|
| `queues --calls` | 31,800; 32,100 | twice 18,000: **missed** |
| with 1 home; with 128 | 21,700; 22,400 | 70%: met |
| `queues --one --calls` | 33,500; 36,900; 33,400 | 43,000: **missed** |
| `depots` with 1 key; with 8 | 1,907; 15,580 | six times: met |

Not tried: asking for a batch's stamp and syncs before packing it, and sending the last vote before enacting it. Each should take about 1 ms off the chain. A home could also send the books of the blocks that it follows pointers to.
