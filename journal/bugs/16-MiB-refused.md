---
status: open
kind: crashes
summary: A try of less than 16 MiB is `HF_INVALID` if it writes a few single bytes on each of a million pages, since its writes and reads must pack into 60 MiB. 16 MiB fit in any pieces within 1 GiB, and in pieces of 4 bytes anywhere within their pages, unless it also reads millions of other pages.
workaround: Split it.
tests: [`sixteen_mebibytes_commit_as_three_bytes_of_each_page`](../../crates/holdfast/tests/sections/bytes.rs), [`less_than_sixteen_mebibytes_commit_as_a_few_single_bytes_of_each_page`](../../crates/holdfast/tests/sections/bytes.rs)
---
# 16-MiB-refused: 16 MiB in small, strewn pieces do not fit in a try

**Open.** No fix was tried.

**How it shows.** The header says that a try may write at least 16 MiB. Three bytes in each of 5.6 million pages are refused as `HF_INVALID`, with "the section writes too much". Nothing is saved.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O4.

**Cause.** Each piece is packed with its place, and a try must pack into 60 MiB, since a home logs its share as one entry.

**Why it is open.** Single bytes in pages of their own would pack into 160 MiB, and touch 16 million pages. A home now [enacts a try in steps](wide-try-stalls-node.md), but still logs it as one entry, and one of 19 MB [can cost an election](large-entry-stalls-node.md). So a higher limit would turn a clean refusal into an outage. Those pages would also take 64 GiB at each replica.

**Test.** `sixteen_mebibytes_commit_as_three_bytes_of_each_page`, and `less_than_sixteen_mebibytes_commit_as_a_few_single_bytes_of_each_page` with seven single bytes in each of 1.1 million pages. Both are expected to fail. Tighter packing could pass only the second, and would not cure it:
the tightest form that a home knows takes 30 bytes for those seven, so such a try would be refused at 14 MiB in place of 6.
