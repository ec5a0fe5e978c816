# round-trips-leap: when all round trips leap at once, leaders are replaced (open)

**How it shows.** Every machine's packets suddenly take 250 ms or more, and stay so. In the simulator each group then has one or two needless elections, and sections take up to 7 s. Up to 200 ms there is none.

| each way, after 45 s on time | 100 ms | 200 ms | 250 ms | 300 ms | 400 ms |
|---|---|---|---|---|---|
| elections in 12 s, three machines and four groups | 0 | 0 | 4 | 5 | 5 |
| the same, six machines and seven groups | 0 | 0 | 6 | 10 | 13 |
| the slowest section on six | 1.8 s | 2.8 s | 6.5 s | 7.2 s | 7.0 s |

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T14.

**Cause.** At the leap each link falls silent for as long as it has become slower, and the next answer to anything is late by twice that. Timeouts follow [what has been measured](../crates/core/peers/peers.md#how-long-a-silence-must-last), and nothing has been yet.
We did not trace which timer runs out first.

**Why it is open.** No fix was tried. Until the first late packet arrives, a node sees what it would see if its peers had died, so any timeout is passed by some leap, as in [load-causes-failover](bug-load-causes-failover.md).
And at such round trips a section of a few of them misses the 2 s with no election at all.

**Test.** `overload::leaders_keep_their_homes_when_all_round_trips_leap`. It is expected to fail at 300 ms, and demands no election at 150 ms.
