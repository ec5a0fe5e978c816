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

### Huge pages were missing
It still cost 1,200 us a section on a quiet machine, twice the first measurement. `huge_pages = try` had silently found none. Each of
128 backends then takes its own fault for each 4 KiB of buffers that it touches, and a run is over before they have all been taken.
The script now allows huge pages for the run, and demands them. One run of 8 s each, on 16 cores of a busy machine:

| set-up | sections/s | p99 ms | CPU us a section |
|---|---|---|---|
| small pages | 14,983 | 22 | 730 |
| huge pages | 25,232 | 13 | 513 |
| **and updates by `ctid`, no autovacuum, no statistics** | 30,811 | 9 | 453 |
| the same with 256 clients | 27,714 | 27 | 452 |

The client takes 72 to 83 us of that. Every ratio that we had quoted against PostgreSQL was therefore suspect. Huge pages are not the whole
story, though: on the kind of machine that had given 16,500 to 19,800 at 1,200 us, one later run gave 18,638 at 947 us, while its host was busy.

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
On a quiet machine it then gave 1,410 sections/s at 5,113 us, in one run, against a first measurement of 3,600 to 4,800 at 2,200 to 2,900 us.

A profile shows the limit: each member applies transactions on one goroutine, which was busy three quarters of the time, mostly waiting for
memory in the index of four million keys. Go asks for no huge pages, so the script now has the kernel collapse the members' heaps into them.
One run of 10 s each, on 16 cores of a busy machine:

| set-up | sections/s | p99 ms | CPU us a section |
|---|---|---|---|
| as before | 1,968 | 2,474 | 2,829 |
| **huge pages** | 2,342 | 1,253 | 2,421 |
| and no garbage collection, with a batch limit of 4,000 | 2,114 | 1,163 | 4,082 |
| as before, on 256 MiB | 2,591 | 815 | 3,179 |

The client takes 460 to 630 us of that, and is not the limit. The CPU now agrees with the first measurement, but **the rate is still a third to a half lower**,
and we have no good run on a quiet machine: there the disk slowed down after 12 GB, and both of etcd's runs failed (512 and 192 clients), and PostgreSQL
needed 145 s to set up and run. So we quote no ratio against etcd.

## Redis 7, 625 clients, one queue
It runs `queues --one`: a sorted set of 100,000 shipments, and as many trucks as Holdfast has. One script pops, rewrites two strings of 256 bytes
and pushes, so an update is one round trip. Much is left in its favour. Only the primary flushes (`appendfsync always`), and nobody waits for the two
replicas. It never rewrites its log or takes a snapshot, and the clients make the new filler. It writes no receipts, since no process is killed.
