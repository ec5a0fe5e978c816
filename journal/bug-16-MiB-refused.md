# 16-MiB-refused: 16 MiB in small, strewn pieces do not fit in a try

**Open.** No fix was tried.

**How it shows.** The header says that a try may write at least 16 MiB. Three bytes in each of 5.6 million pages are refused as `HF_INVALID`, with "the section writes too much". Nothing is saved.

**Cause.** Each piece is packed with its place, and a try must pack into 60 MiB, since a home logs its share as one entry and enacts it in one step.

**Why it is open.** Single bytes in pages of their own would pack into 160 MiB, and touch 16 million pages. A home that enacts a quarter of a million pages can already lose an election. So a higher limit would turn a clean refusal into an outage, and a try would have to be sent and enacted in parts.

**Test.** `less_than_sixteen_mebibytes_commit_as_a_few_single_bytes_of_each_page`, which is expected to fail. Seven single bytes in each of 1.1 million pages are refused too, and take far less memory to show.
