# idle-poppers-swamp-homes: workers that wait on an empty sharded queue overload the homes (open)

**How it shows.** One program has 625 workers, which wait in `pop` on a `ShardedQueue` of 5,000 shards, as the guide advises. The queue is empty, or gets five jobs a second.
In 27 s, 250 to 890 pops end in `HF_UNAVAILABLE`, a job waits for 3 to 9 s, and leaders are replaced. With 50,000 jobs waiting, the same workers have no error, and the slowest pop takes 0.43 s. 100 workers on 800 shards have none either.
All that was on a crowded machine, where the program and the nodes together got one or two cores. The threshold on a quiet one is not known.

**Found by.** A tester of the client libraries, on real processes.

**Cause.** A pop may say "empty" only once it has read a line of every shard, and each thread does that for itself. With shards in proportion to the workers, the work grows with their square: 3.1 million lines here.
By reading, each sleeper also watches all those lines, and one push wakes them all to look again.

**Why it is open.** No fix was tried. One thread of a process could look and watch for all that wait on one queue. But each try must have read the lines that its "empty" rests on, so that takes a new mechanism. A program can do the same with a mutex around its waiting pop.

**Test.** `the_work_of_idle_workers_grows_no_faster_than_their_number`, in `crates/holdfast/tests/collections.rs`, counts the pages that idle workers read, since the seconds depend on the machine.
It demands that eight times the workers and shards read at most sixteen times as many, and is expected to fail.
