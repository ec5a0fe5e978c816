# stolen-job-refused: a thread pool's job is taken for a part of the body that waits for the pool (open)

**How it shows.** A body computes with rayon's `join` or `par_iter`. While it waits, its thread takes another job, whose `run` is `Invalid`. With eight threads that hit 77 to 248 of 400 sections. Release 0.2.0 committed them.

**Found by.** A model testing the clients.

**Cause.** [An inner section is refused](bug-run-in-body.md) if a body is among its callers, and here one is.

**Why it stays.** The body may as well have made that job itself, and would then make it again at each try. Both have the same frames and make the same calls, so the library cannot tell them apart at the first try.
To let the job commit and refuse only at the body's next try would leave a commit behind a section that fails, and would still refuse the pool's jobs after a conflict. So it refuses at once.

**Test.** The case `stolen-job-refused`, which is expected to fail.

**Tried and undone.** Telling rayon's jobs by their callers' names passed in a build without debug information, but its test failed in the build of `make test`.
