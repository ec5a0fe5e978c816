# Making the peers fast

A comparison is worth something only if the other side is well set up. `bench/peers/client` runs the same picks, records,
runner and audit as `holdfast bench rewrite`, so only the store differs. Each keeps three flushed copies, and a commit waits for two.

Every figure here is from one short run on a 32-core machine that was also compiling and testing, at the load average
shown. They were good enough to find mistakes in the set-up, and are not the comparison.

## Left in the peers' favour
Neither encrypts. PostgreSQL runs no checkpoint during a run and its standbys serve no reads; etcd never compacts. Holdfast
encrypts and checkpoints.

## PostgreSQL 15, 128 clients, 1 GiB
A section is two round trips: `BEGIN` with one `SELECT ... ORDER BY id FOR UPDATE`, then one `UPDATE ... FROM unnest` with
`COMMIT`. Locks are taken in order, so nothing is retried. Statements are prepared, and the planner is held to the index. The table
has a fill factor of 80, so that updates stay on their page, and is frozen and warm in 4 GB of buffers. One statement for each row was not tried.

| set-up | sections/s | p99 ms | KB written a section | CPU us a section | load average |
|---|---|---|---|---|---|
| a checkpoint after loading; log files created as needed | 6,952 | 385 | 96 | 1,098 | 34 |
| no checkpoint; 5.5 GiB of log files written ahead on each copy | 17,597 | 37 | 19 | 842 | up to 46 |
| the same, later | 7,366 | 59 | 18 | 728 | about 100 |

The tidy checkpoint was the mistake: after it, the first touch of each page logs the whole page. And a new server creates its
log files in the commit path, which one that has been up for a while does not. Both were changed at once. The best seconds of the second
run reached 25,600 to 27,900, which is where the first measurement of this workload put PostgreSQL (18,600 to 28,300).

## etcd 3.4, 512 clients
A section is one serializable transaction of reads, and one that compares revisions and writes, or else reads again for the retry.
Clients spread over the three members. `GOGC=400`, and the map freelist.

With default batching, 1 GiB gave 391 sections/s at 10,800 us of CPU each (load average 46). Three set-ups then ran at the same time on 128 MiB, at a
load average of 190:

| `--backend-batch-limit` | sections/s | CPU us a section |
|---|---|---|
| 10,000 (the default) | 434 | 7,552 |
| **1,000** | 845 | 4,050 |
| 200 | 840 | 3,871 |

The likely reason is that each transaction handles the whole buffer of unwritten changes; that was not profiled.
On a quiet machine it then gave 1,410 sections/s at 5,113 us, in one run. **That is still far below the first measurement** (3,600 to 4,800 a
second at 2,200 to 2,900 us), so a bad set-up is not ruled out, and we quote no ratio against etcd.
