---
status: fixed
---
# idle-poppers-swamp-homes: workers that wait on an empty sharded queue overload the homes

**How it shows.** One program has 625 workers, which wait in `pop` on a `ShardedQueue` of 5,000 shards, as the guide advises. The queue is empty, or gets five jobs a second.
In 27 s, 250 to 890 pops end in `HF_UNAVAILABLE`, a job waits for 3 to 9 s, and leaders are replaced. With 50,000 jobs waiting, the same workers have no error, and the slowest pop takes 0.43 s. 100 workers on 800 shards have none either.
All that was on a crowded machine, where the program and the nodes together got one or two cores. The threshold on a quiet one is not known.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** A pop may say "empty" only once it has read a line of every shard, and each thread does that for itself. With shards in proportion to the workers, the work grows with their square: 3.1 million lines here.
By reading, each sleeper also watches all those lines, and one push wakes them all to look again.

**Options.** Only the last was built.

| option | |
|---|---|
| One thread of a process looks and watches for all. | Each try must have read the lines that its "empty" rests on, so every timeout still reads all shards. And 200 programs gain nothing. |
| A count of the entries, by adds. | Every push and pop would have one more participant, always the same home. |
| A mark in the first shard that all others are empty. | A queue that nobody waits on pays nothing, and stored queues need no change. |

**Fix.** `collections/quiet.rs`. The worker that is about to sleep sets the mark, and leaves a note in every other shard, so that a push through one shard's own handle finds the mark too.
A process's workers take turns at that. While the mark stands, pushes go to the first shard, or each job of a trickle would cost a scan.

The mark needs a section of its own, since the worker's does not commit before it sleeps. Our first design would have written notes into whatever had taken the place of a destroyed queue.
So that section reads the queue's allocation, and the worker's try must still be current after that.

**Gain.** An idle pop reads at most three pages, whatever the number of shards.

**What is left.** A push still wakes every sleeper, as on an exact queue. After a burst each of them reads up to 274 shards once. A section that has already written something uses the mark, and does not set it.

**Tests.** `the_work_of_idle_workers_grows_no_faster_than_their_number`, `a_sleeper_on_a_quiet_queue_misses_no_push` and `an_idle_worker_writes_nothing_where_a_queue_has_been`.
