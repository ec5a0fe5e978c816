# Overload on busy lines waits in the program

The design is in [congestion.md](../../crates/core/client/congestion.md#busy-lines). Real runs had three nodes and one program on four cores of a machine with a load of 40 to 110, where one case differed by over a factor of two between sittings. Each is one verified run.

## The problem
More threads made fewer sections, flat out:

| threads | 100 | 250 | 1,000 | 3,000 | 5,000 |
|---|---|---|---|---|---|
| `rewrite --zipf 0.9 --data 256MiB`: a second; tries | | 4,862; 1.12 | 4,547; 1.77 | 1,723; 3.23 | 1,017; 3.87 |
| `counter` | 541 | | | | 258 |

An open loop above capacity is the same thing, since all its threads are soon in use. A queued try does not count toward its lane's limit, so nothing bounded those that wait. We found two causes:

- **The scheduler has room for 8,192 pages,** or about 700 such sections. Any further one starts at once, with claims on all its lines, and beats the scheduled ones. That fits the fall between 1,000 and 3,000 threads.
- **Waiting is not free.** A read at a home is repeated and renewed, and each turn passes over the whole line. The lane's sweep of its open reads led the profile.

## Options
Only the last was built.

| | trouble |
|---|---|
| Count queued tries toward the limit again, as one window | One busy line then holds up sections that never touch it, as [before](fair-waiting.md). |
| A larger scheduler | Its review takes a pass over all plans, and each waiting section asks five times a second. |
| Hold reads for each line, and nothing else | Skewed `rewrite` has about 200 equally busy lines, with a short wait at each. |
| **Hold both reads and requests to the scheduler** | The homes see what a few hundred threads would show them, and first tries that meet no long line pass. |

With 8 or 32 sections of a lane at the scheduler, 5,000 threads made 2,037 and 2,032 a second, beside 1,953 for 250 threads in that sitting. A fixed number would fill the scheduler again with 64 machines, so it is now a share of that.
Four reads at the home were enough for the rate, but `status` then showed a line of 30 as one of 8. So it is 32.

**A wrong turn,** seen on paper: to send all held reads once the lane's own have not moved for half a second. Among a hundred lanes each is served only that often. The home's word that they are queued is the sign of life instead.

## Results
| in one sitting, for 5 s after 4 | sections a second | tries |
|---|---|---|
| that `rewrite`, 256 threads flat out | 3,081 | 1.14 |
| 5,000 threads that are offered 14,000 a second | 3,406 | 1.83 |
| the same before this change | 941 | 3.95 |

`counter` made 346 a second with 5,000 threads, in a sitting where `rewrite` made 40% of the first table's rate. It has no fair comparison. The two kinds of holding were not timed apart.

The simulator's [tests](../../testing/sim/tests/suite/thrashing.rs) offer 5,000 threads three times the best rate of 16 to 256. With 4 reads at the home and 32 sections of a lane at the scheduler:

| sections a second; messages for each | best of the few | overloaded |
|---|---|---|
| eight of 4,000 keys | 123; 57 | 169; 82 |
| two of 200 keys | 137; 30 | 277; 39 |
| one counter | 51; 22 | 51; 45 |

The overloaded rates are higher partly because the threads are still gathering at the busiest keys.

Tries that run out of time while they are held still count as tries, though they send nothing but a stamp.

## Not done
- Turns and claims are still two reservations, and the limit and the window two numbers. Neither was a cause here, and [the reservations were merged later](one-window.md).
- A turn is no shorter than it was. In the simulator's test the counter serves 51 a second, with hops of 2 to 4 ms and flushes of 1 to 2.
- Nothing was run between machines.
