# A successor starts cold, and one thread is not enough on FLEET

## The problem
On FLEET, offered 36,000 calls a second, calls took 4.9 s when the executor was killed and 3.8 s when it ran on a slow machine ([executor](executor.md#fleet)). Both break P6.
The target there is 50,000 a second in a faulty run, with p99 at most 500 ms. **That target is still missed, and P6 is still broken at that scale.** This page has what was mended, and what is left.

We had the executor print its counters four times a second, and read the slow log of its slowest calls. All runs below had those counters.

## What was wrong
| cause | how we knew | cure | staged test |
|---|---|---|---|
| A crawl gains one pointer for each round trip, and a heap is dozens deep. | A backlog on a chain of 400 timed out in the simulator. | The home *explores* a crowded line, and names up to 512 objects at once. The chain then takes 0.9 s, of which 0.6 s go to noticing the death. | `a_successor_works_off_a_backlog_on_a_deep_structure_in_a_few_round_trips` |
| After a miss in the heap's books, the executor fetched the whole page, with the counts that every allocation adds to. | The slowest calls after a kill had each waited for several such lines, up to 265 ms at a time. | No neighbours are fetched in the books, or around a line that the crawler had foreseen. | `a_crowd_that_misses_a_line_of_the_books_does_not_fetch_its_neighbours` |
| A slot that is frozen for a move refuses every batch. After nine refusals, all their calls were declined. | Six batches in a row lost on BOX, as a slot moved. The simulator then had every call declined. | A loss counts at most once in a failover time. | `a_crowd_stays_with_its_executor_while_its_slot_is_frozen_for_a_move` |
| The root took the home of a busy line for swamped, and moved one slot after another. | `queues --one` on RACK lost a batch or two in every second, and had a p99 of 311 ms. | Batches do not count as a home's load. | `the_home_of_a_busy_line_sheds_no_slots_for_its_batches` |
| After an outage every busy line has a crowd. | A successor on FLEET fetched 680,000 lines in its first 1.5 s, and saved 2,200 calls. | A crowd must have a 384th of the calls that were taken up. | none |
| The crawler got to each line of a list just before the call, so the home never sent leads. | One call waited for 25 round trips. | Every fifth such miss is explored. | none |

Each staged test fails without its cure. The earlier tests missed these because their structures have a few lines, their crowds never met a move, and no procedure of theirs used the books.

## The cost of a call
| change | effect |
|---|---|
| An index of one word for each line, on huge pages, in place of a general hash map | Reads fell from 22% of the thread's time to 13%. Half of it had been the map's two misses. |
| A call waits unrun for the lines that its input names, and a busy line's pointers are followed afresh after each write. | Runs for each call fell from 2.0 to 1.5. |
| The thread asks for a niceness of -10, which it gets only with the right to. The benchmarks have it. | A saturated thread had two thirds of a core on RACK before, and four fifths on FLEET after. |

At 9,500 calls a second on one RACK, a call took about 55 µs with only the first cure above, and 39 to 52 µs with the first two of these changes. Those were different machines, so it is no more than a hint. The profile is now flat.

## Options that were not built
| option | why not |
|---|---|
| A warm standby | The lines that a successor needs first are rewritten in every batch, so it would need all the executor's traffic a second time. |
| Homes tell the successor what its predecessor held. | That is lost with a home's leader, and a lost machine takes both. Exploring needs no state. |
| A full executor sheds its least busy lines to others. | On paper, a queue of 40 calls a second would be borrowed some six times a second, for 300 ms each. Only lines under about 10 a second could go. |

## Results
| run | sections/s | p99 | slowest |
|---|---|---|---|
| RACK, `--one`, 10,000 threads that pause | 20,440 | 101 ms | 0.18 s |
| the same, with the executor killed | 19,000 | 1.26 s | 1.34 s |
| FLEET, offered about 55,000, a faulty run of 300 s, before the last two cures | 37,700 | 3.4 s | 11.0 s |
| FLEET, offered about 36,000, 70 s | 34,600 | 582 ms | 2.2 s with no fault; 1.1 s when the executor was killed; 2.7 s when its machine was paused |
| FLEET, `--any-truck`, offered about 36,000, 30 s, no fault | 34,700 | 451 ms | 2.4 s |

All were verified. The machine that lost power in the faulty run did not come back, since we had not flushed its cluster file, so the rest of that run and the two after it had 63 nodes.

The faulty run began at 53,000 a second, with 16,000 in the executor at 45 µs each. That left no slack. Once the executor's 256 MiB were full it missed more, a call cost 55 µs, and a backlog grew that never went.
Its successors took 60 to 110 µs, and the last had 20,000 calls waiting for 80 s.

## Our wrong guess, and what to try next
We took the machines for roughly alike, and worked on the cost of a call. In the run of 70 s the same load cost **24 µs a call on one machine and 57 µs on another**. The quick one had worked off its backlog one second after the kill, and would
probably carry the target with half of its time to spare. The homes choose the oldest epoch, which is blind to that.

- **Choose the executor by speed.** A saturated one cannot simply resign: if all are as slow, each successor's cold start makes things worse. Volunteers need a measure that can be compared before one takes over.
  A design, which was not built:
  1. Each caller times the runs of calls in its own process, which are the same code on its own machine, and sends the median with its calls. An executor reports the same measure, and the share of its time that it is busy.
  2. Once an executor has been over nine tenths busy for 5 s, a witness asks a caller that needs at most two thirds of its time. The margin must pay for a cold start.
  3. The choice must stay a function of what executors say, or the homes would differ. So the volunteer offers with a generation one above the incumbent's, and homes rank by reach, generation and epoch.
  4. Each change needs a machine that is half as quick again, so there are few, and none among equals. A test needs processors that take time in the simulator, which it does not have for procedures.
- **Lines that calls used once outlast those that a busy line leads to,** so a full store evicts what it will need.
- **A few calls take over 2 s with no fault.** In the slow log, a call loses a barely busy head again and again to older calls that run in their callers, or one of those waits for it. We did not trace the two of 2.2 and 2.4 s.
