# slow-reader-starves: a slow read-only section was retried for ever

**How it showed.** A section read two words, 3 s apart, beside a writer that filled the home's room for old versions. It lost every try.

**Found by.** A model testing the core's transactions.

**Cause.** A read-only retry read exactly as the try before it had.

**Fix.** After such a loss, a retry begins by fetching all that earlier tries wanted, up to 64 MiB. So each try gets at least one read farther, and holds nobody up.
After three, the section reads as a writing one does, with claims, and still may not write. A snapshot expires as before.

A read-only key gets only the first remedy, since it may not hold writers up. If its body wants other pages at each try, nothing short of that can end it.

**Tests.** `a_reader_that_always_outlasts_its_versions_ends_even_with_a_read_only_key`, and the one after it.

**Cost.** A reader that has lost three times can make writers wait.
