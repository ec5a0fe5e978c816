---
status: fixed
---
# stamps-run-out: nothing said what comes after the last stamp

**How it showed.** By reading. A stamp has 48 bits, and each fence skips 131,072 of them, so they last for 17 years at the least. The simulator gets there by asking for stamps above ever later times.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H25.

**Cause.** The count was shifted into a time without a check, so it would have begun again at zero.

**Fix.** The root raises its ceiling no further than `Time::LAST_STAMP`, and logs an error when it gets there. It then issues no more stamps, and sections end as unavailable. A salvage may go beyond, so the data can be carried over; that was not staged.

**Test.** `confused::stamps_that_have_run_out_do_not_begin_again`.

**Cost.** One stamp in 64 is kept in reserve.
