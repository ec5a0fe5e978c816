# The simulator with cold pages forced, and what the fixes cost

A model made these runs after the fixes to cold pages that followed 0.4.0, on a machine of 32 cores with a load of 80 to 200.

## Seeds
| options | seeds | failed |
|---|---|---|
| `--paging --rot` | 300 | 20, from [a refused block of zeros](../bugs/cold-error-reads-zero.md); none after that fix |
| `--bad-reads` | 400 | 2 before the same fix; both pass after it. The slowest section under one fault took 1.05 s |
| `--bad-reads` with each of `--replays`, `--rot`, `--wide`, `--calls --steps`, `--upheavals`, `--replaced` and `--cells` | 120 each | 0 |
| `--paging` with each of `--replays --rot`, `--repairs`, `--forces`, `--histories`, `--restores`, `--copies`, `--old-disks`, `--trusted` and `--limps` | 120 each | 0 |

## Staged tests
For one run, `World::new` gave every set-up a `page_in_delay` and a `most_cached_bytes` of 0, so that each page went cold once a checkpoint had it. No checkpoints were added, and no reads failed. Of 1,395 tests, 17 failed. The seeds, the pairs of disk faults, the crowds and the large clusters were left out.

| tests | why |
|---|---|
| 1 in `grey.rs` | Disks that all stall in turn made leaders hand over, for reads that only comparisons waited for. [Fixed](../bugs/cold-reads-hang.md). |
| 7 in `room.rs`, 2 in `calls/leftovers.rs`, 1 in `epochs.rs` | They count on a warm node's capacity. |
| 1 in `large.rs` | It demands that freed pages are not emptied yet, which a fold of cold pages does early. |
| `the_scrubber_heals_damage_that_no_start_could_repair` | The same page rots on all three disks. Cold, it is in no memory either, and so is lost. |
| 2 in `forgers.rs` and `saturated.rs` | They failed with warm pages too, at that commit. |
| `a_section_over_all_homes_is_not_passed_over_at_each_trimming_of_the_logs`, and a known issue in `tail.rs` whose delay grew | Not traced. |

## Costs
Old is `5b134187`, and new is the main branch half an hour later, which has other fixes too. Neither had link-time optimisation. They ran in turn, three times each.

One store of 50,000 pages, in nanoseconds of one thread:

| | old | new |
|---|---|---|
| loading a page, and evicting it | 1,570 to 1,600 | 2,690 to 2,800 |
| a write of 64 bytes to a cold page | 1,610 to 1,740, and 83 bytes | 1,470 to 1,550, and 85 bytes |
| folding a cold page with 20 such patches | 7,760 to 8,160 | 5,440 to 5,760 |
| reading that page in | 7,600 to 7,920 | 6,800 to 7,200 |
| folding a warm page | 1,760 | 1,920 to 2,000 |

Loading then checked each page twice, and no longer does. That was not measured again.

`bench/tiers --data-mib 400 --limits 1.4 --memory-budget 48MiB --log-limit 256MiB --threads 64 --seconds 8 --no-kill`, on four shared cores, shows no difference beyond the noise. Every run was verified.

| | old | new |
|---|---|---|
| sections a second | 1,841; 1,851; 1,988 | 1,626; 2,449; 2,009 |
| the slowest, in ms | 233; 135; 194 | 330; 85; 102 |
| the load, in s | 9.3; 11.8; 9.5 | 10.0; 8.5; 10.7 |
| the peak of memory, for each byte | 1.24; 1.23; 1.25 | 1.25; 1.27; 1.26 |

Not measured: a bulk load whose folds take many seconds, where a follower [may now fall behind](../bugs/cold-follower-holds-writes.md).
