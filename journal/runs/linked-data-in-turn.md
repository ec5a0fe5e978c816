# Linked data, in turn with release 0.3.0

`4bc8684b` against `3d4daf35` on 32 cores, without a profile. [The page on performance of that time](figures-before-0.4.md#this-release) has the commands. Every run verified. *Stolen* is what the host took from all cores during the command.

| | | a second | median, ms | p99, ms | slowest, s | stolen, s |
|---|---|---|---|---|---|---|
| `queues --calls` | before | 3,531; 3,422; 3,805 | 156; 124; 131 | 20,972; 29,098; 22,020 | 34; 43; 56 | 48; 12; 5 |
| | after | 12,211; 18,380; 14,951 | 385; 274; 315 | 991; 520; 811 | 3.3; 1.2; 2.3 | 230; 17; 148 |
| cold `trees` | before | 1,479; 1,486; 1,444 | 332; 303; 344 | 2,163; 2,228; 2,228 | 2.7; 2.8; 2.7 | 26; 17; 20 |
| | after | 1,867; 1,890; 1,890 | 78; 77; 77 | 1,901; 1,737; 1,786 | 2.4; 2.2; 2.3 | 22; 1; 4 |
| `bench/box --seconds 5` in memory | before | 71,822; 45,428; 72,266 | 8.3; 12.8; 8.3 | 17; 31; 17 | 0.04; 0.07; 0.04 | 3; 55; 2 |
| | after | 75,801; 57,833; 75,247 | 7.8; 10.0; 7.9 | 16; 24; 16 | 0.03; 0.06; 0.03 | 1; 47; 2 |

- **No call starves any more,** and the rate does not decay. But it is 4.2 times the old one by the medians, and 5.4 in the one quiet round, where the aim is 7. That is no more than before the executor's misses were cut.
- **`trees` is warm after two seconds:** from the third on, no section took over 243 ms. Its first second still misses the 2 s.

## After the cheaper executor
`2e259782` against `3d4daf35`, likewise, on a host that took at most 3 s from any command. The runs in memory verified. For DISTANT the filter on the output cut off that field.

| | | a second | median, ms | p99, ms | slowest, s |
|---|---|---|---|---|---|
| `queues --calls --seconds 12` | before | 5,252; 5,560; 4,625 | 128; 131; 158 | 8,389; 10,486; 29,622 | 17; 18; 43 |
| | after | 25,907; 26,489; 25,810 | 186; 178; 186 | 467; 459; 459 | 1.2; 1.2; 1.7 |
| cold `route`, 6 s, in memory | before | 835; 732; 544 | 147; 418; 401 | 12,059; 10,289; 10,420 | 12; 10; 11 |
| | after | 536; 645; 712 | 313; 289; 430 | 10,093; 10,355; 9,961 | 10; 10; 10 |
| `bench/box --seconds 5` in memory | before | 78,417; 83,419; 77,492 | 7.6; 7.2; 7.7 | 16; 14; 15 | 0.04; 0.04; 0.03 |
| | after | 83,483; 84,758; 78,392 | 7.2; 7.1; 7.6 | 14; 14; 15 | 0.03; 0.04; 0.04 |

Calls make 4.9 times the old rate. The old one is higher in so short a run, since it decays. `route` is 12% behind by the medians, within its spread.
Taking out the warming at a run's second miss gave `route` 315, 202 and 395 against 268, 284 and 309, side by side on twelve busy cores each. That decides nothing.
