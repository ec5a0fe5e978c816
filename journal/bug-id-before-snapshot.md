# id-before-snapshot: an id that was taken before a snapshot stands for the try of every copy (open)

**How it shows.** A program is copied between `hf_id` and that try's commit. At most one copy commits. A third program that got the id from a copy that lost is told that the try has committed.

**Cause.** Every copy holds the same 32 bytes.

**Why it is open.** The third program sends the same question whichever copy it heard from, so no answer is right in both runs. [copies-share-ids](bug-copies-share-ids.md) has the forms that are fixed.

**Test.** `copies::nor_is_a_third_program_that_has_the_name_from_that_copy`. It is expected to fail.
