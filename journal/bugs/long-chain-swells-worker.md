---
status: fixed
---
# long-chain-swells-worker: a long chain took a restore's worker far past its memory

**Found by** two models, which tested the operator's tools and the public reports of 0.4.0 from outside.

**How it showed.** Restoring point 400 of 2 MiB of data took a worker 650 MB, where the guide says 150.

**Cause.** A merge held a record of 256 KiB for each part of its stripe, and nothing bounded a chain.

**Fix.** A backup copies everything once a stripe has 64 parts. That also bounds the points' files, the orders and the check of a chain. The cost is a whole copy in every 64 backups.
For the longer chains that 0.4.0 has left, a merge holds 16 MiB in all, or one page of each part if that is more. It reads and verifies a record again for each share of it, so a chain of 400 parts is read six times.

**Tests.** `a_stripe_of_64_parts_is_copied_whole` and `a_reader_with_a_small_share_yields_every_page_and_holds_no_more`.
