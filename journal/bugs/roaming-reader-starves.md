---
status: open
kind: crashes
summary: With a read-only key, a section can lose for ever if it always outlasts the homes' old versions and reads other pages at each try, or over 64 MiB.
workaround: Use a key that may write, or give the nodes more memory.
tests: [`so_does_one_that_reads_elsewhere_each_time`](../../crates/holdfast/tests/sections/readers.rs)
---
# slow-reader-starves: a slow read-only section was retried for ever

**How it showed.** A section read two words, 3 s apart, beside a writer that filled the home's room for old versions. It lost every try.

**Found by.** A model testing the core's transactions.

**Cause.** A read-only retry read exactly as the try before it had.

**Fix.** After such a loss, a retry begins by fetching all that earlier tries wanted, up to 64 MiB. So each try gets at least one read farther, and holds nobody up.
That covers all of the read that failed. At first it covered only its failing 4 MiB (`wide-slow-reader-starves`, found by a model testing the clients). A snapshot expires as before.

A body that wants other pages at each try gains nothing by that (`roaming-reader-starves`). So after three such losses the section reads as a writing one does, though it still cannot write. It [claims its lines only if it loses that way too](starved-reader-holds-writers.md).
At first every loss counted. But faults cost readers their versions too, and in a recorded run with readers of 28 s, writers then waited for 28 s. Now a loss counts only if the program saw no election and no move during that try.
If such a try loses, the next is a snapshot again. Otherwise a scan whose thread updates what it has scanned lost for ever (`reader-loses-to-own-writes`, found by a model reading the fix).

**What is left.** A read-only key may not hold writers up, so its reader can still lose for ever if it roams or needs over 64 MiB. With bounded memory, no versions and no claims, nothing can keep the state that it needs.

**Tests.** `a_reader_that_always_outlasts_its_versions_ends_even_with_a_read_only_key`, `so_does_one_whose_late_read_is_long`, `a_reader_that_has_turned_to_claims_does_not_keep_losing_to_its_own_thread`, `with_a_key_that_may_write_that_one_ends_and_still_cannot_write`; and `so_does_one_that_reads_elsewhere_each_time`, which is expected to fail.

**Cost.** A retry may fetch pages that it no longer needs. A reader that claims holds up the writers of its lines for as long as its body takes.
