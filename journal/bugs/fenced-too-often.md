---
status: open
kind: crashes
summary: A program does not rejoin for up to two days, after ten to twenty fences within two days at 250,000 tries a second. Its sections get `HF_UNAVAILABLE`, with a message that says why.
workaround: Start it again, once it has asked about its tries in doubt.
tests: [`a_program_rejoins_however_often_it_was_fenced`](../../testing/sim/tests/suite/epochs.rs)
---
# fenced-too-often: a program that is full of records stays out for up to two days

**This is open.**

**How it showed.** A second reading of the fix for [program-bits-uncapped](program-bits-uncapped.md). A fenced program is promised to rejoin by itself. After ten to twenty fences within two days, each under 250,000 tries a second, it does not until its oldest records expire.

**Found by.** A second reader of the fix for program-bits-uncapped.

**Cause.** Three promises meet: it rejoins, it answers for a day about each fenced epoch's last tries, and its memory is bounded. Each fence adds records, so with enough fences one of the three must go.

**Why it stays.** Both other ways have been in the code. Dropping the oldest records broke the promise of an answer, and keeping them all ends in an abort, which loses every answer. A program that stays out still answers, and says why it is out.

**Test.** `epochs::a_program_rejoins_however_often_it_was_fenced`, in the simulator's suite, is expected to fail. `epochs::a_program_that_is_full_of_records_rejoins_after_two_days` shows that the wait ends.

**Cost.** Its sections get `HF_UNAVAILABLE` meanwhile. Starting it again ends that.
