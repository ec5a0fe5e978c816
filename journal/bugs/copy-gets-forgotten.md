---
status: open
kind: crashes
summary: A copy of a program that got `HF_UNKNOWN` may get `HF_FORGOTTEN`, if it cannot ask for a day and another copy has had its answer under that id.
workaround: Take snapshots between sections.
tests: [`a_copy_in_doubt_gets_its_answer_however_long_it_was_away`](../../testing/sim/tests/suite/copies.rs)
---
# copy-gets-forgotten: a copy of a program that is in doubt may never learn the answer (open)

**How it shows.** A program is resumed from a snapshot with a try open, and its commit ends in `HF_UNKNOWN`. It is then cut off for over a day, and gets `HF_FORGOTTEN`.
The header promises the answer to a live process, however long the outage. No answer is wrong.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O5.

**Cause.** The original has had its own answer under that id, and has acknowledged it. So the witness does not know that anybody still waits.

**Why it is open.** A witness cannot know of a copy that has not spoken, so it would have to [keep every try's tag for good](../decisions/copies.md), and its memory must stay bounded.

**Test.** `copies::a_copy_in_doubt_gets_its_answer_however_long_it_was_away`. It is expected to fail.
