---
status: fixed
---
# Copies of a program got each other's answers through a hedge

**How it showed.** It was a known miss that no run had shown, until the case `hedged-copies` did.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A1.

**Cause.** Copies counted their requests alike.

**Fix.** Random bits in each request's id: see [hedged-copies](hedged-copies.md).

**Test.** `a_copy_takes_no_answer_and_no_stamp_that_was_meant_for_the_other`.

**Cost.** As there.
