# program-bits-uncapped: a program keeps the records of all its fenced epochs

**This is open.**

**How it showed.** By reading. A program keeps a bit for each try of an epoch's last five minutes, for two days after a fence. At 250,000 tries a second that is 24 MB for each fence, and as much again for lost tries.

**Cause.** `hf_outcome` must answer for a day about a fenced node's last tries. About its own ids a program trusts only its own records, since a copy of it may have committed under them.

**What we tried.** We wrote a cap that drops the earliest epochs, and took it out again: it answers `HF_FORGOTTEN` within the day that the header promises. No cap can keep that promise, as each try's outcome is a bit of its own. The sum is bounded only by the tries of two days.

**Test.** `a_program_that_is_fenced_again_and_again_keeps_a_bounded_number_of_bits`, in the client's `losses.rs`. It is expected to fail.
