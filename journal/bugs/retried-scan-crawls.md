---
status: fixed
---
# retried-scan-crawls: the second try of a long scan took hundreds of round trips

**Found by** running the staged tests under other seeds. `a_long_scan_wins_against_a_steady_writer_in_its_midst` failed under three of five.

**How it showed.** A writing section scans 8 MiB in 14 round trips, and loses. Its second try took 150 to 850, and the longer ones lost again.

**Cause.** A retry first fetches up to 1,024 of the pages that its forerunner read, and took those in the order of a hash table. That left holes all over the scan, and the misses in them passed for many short scans with strides.
And a second try that had to claim its lines could not use the cache's, but did not read ahead where the cache had them.

**Fix.** It fetches the lowest pages, and such a try claims ahead what the first had scanned. In sixteen runs, all tries together took 32 to 44 round trips. They had taken 107 to 974.

**Cost.** The second try holds its shared claims on the scanned lines from a little earlier.

**Test.** The same, which now allows 100 round trips, not 400.
