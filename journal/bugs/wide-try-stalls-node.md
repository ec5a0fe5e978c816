---
status: fixed
---
# wide-try-stalls-node: one try over very many pages stopped each replica for seconds

**How it showed.** 64 bytes in each of 262,144 pages stalled each replica for 0.2 to 3.4 s, and cost up to three elections. So could 80,000 frees. See [large-homes.md](../decisions/large-homes.md#the-system-or-the-load).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T1.

**Cause.** A replica enacted a try in one round, which took a gigabyte of fresh memory here. A leader also put each of its locks into a hash table in one round, and so did each successor, which was then deposed in its turn.

**Fix.** A wide try is [enacted in steps](../../crates/core/server/cluster.md#wide-tries), and each step is a log entry. The design that we had sketched kept a cursor at each replica, and needed rules for streams, moves and successors. With the steps in the log, the state at each index is the same everywhere, and holds only a narrower prepared try. So none of those rules is needed.
A very wide try's locks are one sorted list.

That leaves the one round in which the leader takes the try in, which is [open](large-entry-stalls-node.md).

**Test.** `wide::no_replica_takes_in_more_than_a_few_thousand_pages_at_once`. The others in `wide.rs` read, fail over, lose power and move a slot in mid-try. `seeds_whose_tries_are_enacted_in_steps_pass` runs storms with steps of one or two ops. `a_very_wide_try_has_the_same_locks_outside_the_hash_table` compares the list with the table.

On real processes the case `many-frees` holds. In two runs of a program that frees 80,000 blocks twice, the leader's longest round took 115 and 205 ms. Its second section took over 20 s in one try, also after a pause for the first one's steps, which is not explained.
`holdfast chaos --faults large-free --homes 1 --large-mib 2048` did not pass at a load of 60 to 80: its 160,000 allocations and their frees did not end within their 180 s. Until then it had no election, and no section over 0.76 s.

**Cost.** Disk format 19, for one more command. A directory of format 18 is still read, and is then marked as 19, so there is no way back. A wide try's last lines stay locked for one flush for each 2,048 ops, after its commit has returned. A read of them waits, and a write that has not read them loses its try. `hf_outcome` waits for the last step.

## Many frees
Of two sections that each free 80,000 of 160,000 blocks, the first took 0.8 s and the second 7.2 s. Before the steps they took 0.8 and 9.5 s, side by side on a crowded machine.
The time is in the second's body, which slept 70,415 times where the first slept twice: it finds the entries that the first wrote no longer cached, and fetches them one at a time.
On that machine `holdfast chaos --faults large-free --homes 1 --large-mib 128` fails with and without the steps, since those allocations and frees do not end within three minutes. No other section took over 0.9 s.
The round trips are the likely cause there too, but that was not measured. They were [counted and cut](many-frees.md) later, and the rest is [open](many-frees-are-slow.md).
