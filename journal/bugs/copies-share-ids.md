---
status: fixed
---
# Copies of a program drew the same ids

**How it showed.** By reading, and in the case `id-after-snapshot`: a third program was told of the other copy's commit, and a copy that read the other's id was told of its own try.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A2.

**Cause.** Ids were counted, and copies count alike.

**Fix.** A salt in each id: see [id-after-snapshot](id-after-snapshot.md). **One form is open, as `id-before-snapshot`, and no fix can exist.** If the snapshot falls between `hf_id` and the commit, both copies hold the same 32 bytes, and may commit different writes under them. At most one does. A third program that is handed those bytes cannot say whose they are, and is told that the try committed. The copy that lost is never told so.

**Test.** `nobody_is_told_of_one_copys_try_by_the_name_of_the_others` and `a_copy_is_not_told_of_the_others_commit_by_a_name_from_before_the_snapshot`. Expected to fail: `nor_is_a_third_program_that_has_the_name_from_that_copy`.

**Cost.** As there.
