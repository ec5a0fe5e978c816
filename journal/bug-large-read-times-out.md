# large-read-times-out: a read of 48 MiB now and then runs out of its 10 s (open)

**How it shows.** `bytes::sixteen_mebibytes_commit_as_one_field_of_each_record` failed once in three full runs of `make test`. After its commit, its read of 48 MiB ended in `HF_UNAVAILABLE` at home 0. There was no fault and no election, and only the suite's other tests ran beside it.
It also failed in one of three copies of that suite that ran at once on an overloaded machine; which step failed there was not recorded.

**Found by.** A run of `make test`.

**Cause.** Not known. The test passed 58 times of 58 in up to 24 copies side by side, where the slowest read that was looked at took 2.9 s. The read may only be starved by the tests beside it, some of which take gigabytes.
Or a request may have been lost and not repeated: [large reads](bug-narrow-link-repeats-reads.md) are repeated later than they were. `HOLDFAST_LOG_SLOW_MS=4000` would tell the two apart.

**Test.** That one, which is unchanged. None shows the bug surely.
