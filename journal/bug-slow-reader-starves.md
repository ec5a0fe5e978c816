# slow-reader-starves: a slow read-only section was retried for ever

**How it showed.** A section read two words, 3 s apart, beside a writer that filled the home's room for old versions. It lost every try.

**Found by.** A model testing the core's transactions.

**Cause.** A read-only retry read exactly as the try before it had.

**Fix.** After such a loss, a retry begins by fetching all that earlier tries wanted, up to 64 MiB. So each try gets at least one read farther, and holds nobody up.
A snapshot expires as before.

**Tried, and undone.** After three such losses the section read as a writing one does, with claims. But faults cost readers their versions too. In a recorded run with readers of 28 s, writers then waited for 28 s.

**What is left.** A body that wants other pages at each try can still lose for ever (`roaming-reader-starves`).

**Tests.** `a_reader_that_always_outlasts_its_versions_ends_even_with_a_read_only_key`; `so_does_one_that_reads_elsewhere_each_time`, which is expected to fail.

**Cost.** A retry may fetch pages that it no longer needs.
