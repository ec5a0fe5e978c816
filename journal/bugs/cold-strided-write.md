---
status: fixed
---
# cold-strided-write: one strided section on cold pages stalled the nodes, or took them past their memory

**Found by** a model that tested storage, as the cases `cold-strided-write` and `cold-write-exceeds-memory`.

**How it showed.** A section that set every other byte of 32 MiB of cold data held another program for 5 to 10 s. One that set a byte in each line of 960 MiB took a node with a limit of 512 MiB to 605 MiB.

**Cause.** Each run of bytes became a patch of 20 bytes, and later an undo record. Three more steps then multiplied the memory, each by up to 40: merging the patches into lines, cutting them
after a fold, and reading the page in, which made its lines dirty for good.

**Fix.** A page's runs stay one patch, packed as in their try, and are redone line by line as on a warm page. Patches are merged only when that saves memory, and a fold cuts them without merging.
A page that is read in keeps its patches while they take under half of what its lines would, so it can be evicted again at no cost.

**Not chosen.** Counting each dirty line of a cold page at its warm size would have needed a refusal of such sections, and more folds under small random writes.

**Tests.** `a_strided_write_to_a_cold_page_takes_little_more_than_it_did_in_its_try` and `reading_a_cold_page_with_a_strided_write_pins_no_memory`. The model in `cold_model.rs` now makes such writes too.

**Cost.** A write to a warm page that has kept its patches also appends a patch. A stream still carries such a write as one piece for each run, within its own bound.
