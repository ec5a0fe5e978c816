---
status: fixed
---
# program-bits-uncapped: a program kept the records of all its fenced epochs

**How it showed.** By reading. A program keeps a bit for each try of an epoch's last five minutes, for two days after a fence. At 250,000 tries a second that is 24 MB for each fence, and as much again for lost tries. Nothing capped the sum.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H27.

**Cause.** `hf_outcome` must answer for a day about a fenced node's last tries. About its own ids a program trusts only its own records, since a copy of it may have committed under them. A cap that dropped the earliest epochs broke that promise, and was taken out again.

**Fix.** A lane whose records take more than 512 MiB asks for no further epoch until the oldest have expired. It still answers about all its tries.

**Test.** `epochs::a_program_that_is_fenced_again_and_again_keeps_a_bounded_number_of_bits`, in the simulator's suite, with a small bound. It replaces a test of the table alone, which could not see a refusal.

**Cost.** After ten to twenty fences under such a load within two days, the program's sections get `HF_UNAVAILABLE`, with a message that says why, for up to two days or until it is started again. That breaks another promise, and is open as [fenced-too-often](fenced-too-often.md).
