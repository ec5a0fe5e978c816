---
status: limit
kind: memory-snapshots
summary: If a program is copied between `hf_id` and the commit, others are told "committed" if any copy committed.
workaround: Take snapshots between sections.
tests: [`nor_is_a_third_program_that_has_the_name_from_that_copy`](../../testing/sim/tests/suite/copies.rs)
---
# id-before-snapshot: an id that was taken before a snapshot stands for the try of every copy (open)

**How it shows.** A program is copied between `hf_id` and that try's commit. At most one copy commits. A third program that got the id from a copy that lost is told that the try has committed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A2.

**Cause.** Every copy holds the same 32 bytes.

**Why no fix can exist.** Let the original commit, and let a copy hand the id to a third program and die before any message of its own has reached the cluster. To the cluster and to that program, this is the run in which there was no copy
and the original handed the id on. There the answer must be "committed", so not even a refusal is right in both.

To answer `HF_FORGOTTEN` for every epoch that was fenced as copied does not reach that run, nor the one in the test, where the original is dead before the copy wakes and no copies are ever found out. And it would take right answers from all
the epoch's other ids, which `nobody_is_told_of_one_copys_try_by_the_name_of_the_others` demands. It was not built. [copies-share-ids](copies-share-ids.md) has the forms that are fixed.

**Test.** `copies::nor_is_a_third_program_that_has_the_name_from_that_copy`. It is expected to fail.
