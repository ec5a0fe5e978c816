---
status: fixed
---
# round-trips-leap: when all round trips leap at once, leaders are replaced

**How it shows.** Every machine's packets suddenly take 250 ms or more, and stay so. In the simulator each group then has one or two needless elections, and sections take up to 7 s. Up to 200 ms there is none.

| each way, after 45 s on time | 100 ms | 200 ms | 250 ms | 300 ms | 400 ms |
|---|---|---|---|---|---|
| elections in 12 s, three machines and four groups | 0 | 0 | 4 | 5 | 5 |
| the same, six machines and seven groups | 0 | 0 | 6 | 10 | 13 |
| the slowest section on six | 1.8 s | 2.8 s | 6.5 s | 7.2 s | 7.0 s |

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T14.

**Cause.** At the leap each link falls silent for as long as it has become slower, and the next answer to anything is late by twice that. Timeouts follow [what has been measured](../../crates/core/peers/peers.md#how-long-a-silence-must-last), and nothing has been yet.
Two rules then act. A leader stepped down after half a second without answers. And after three slow trips a node finds that it limps, since its peers' last word is that their other links are quick.

**Fix of the first.** A leader waits up to a second for a follower whose probes still come. A leap to 250 ms now causes no election, on three, five or six machines.

**Fix of the second.** With [one verdict](../decisions/one-verdict.md), a node no longer holds its own fresh trips against its peers' stale word. Each peer compares it with that peer's other links, and those leap together.
A section of a few such round trips still misses the 2 s, with no election at all.

**Test.** `overload::leaders_keep_their_homes_when_all_round_trips_leap` demands no election up to 400 ms.
