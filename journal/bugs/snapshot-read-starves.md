---
status: fixed
---
# snapshot-read-starves: an inner snapshot read started from nothing at each try

**Found by.** A model, in its check of C++ and Python at release 0.4.0.

**How it showed.** A section searched by `plain::snapshot_read` beside a feed that rewrote more during one search than the homes keep old versions of. It had not committed after 15 searches. The same read before the section took two.

**Cause.** The inner section was ended when it lost, and the outer one's next try began a new one. So it was always at its first try, and never fetched ahead, read the present or claimed.

**Fix.** The runtime keeps an inner section that has lost. When a later try comes to the snapshot read of the same number, it retries that section. Those that are left are ended before the commit.

**What stays.** A read that has won starts from nothing if a later one in the same section loses. So each further read that always loses at first doubles the tries.

**Tests.** `one_that_loses_is_retried_and_not_begun_anew`, in [snapshot_reads.cpp](../../crates/ffi/tests/programs/cpp/containers/snapshot_reads.cpp).
