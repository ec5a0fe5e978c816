---
status: open
kind: crashes
summary: If a body waits for a pool such as TBB, or for rayon in a stripped program, and its thread takes another job meanwhile, that job's writing `run` is `Invalid`. That is new in 0.3.0. If a procedure waits for any pool, such a job can begin no section and make no call.
workaround: Compute before the section or the call. Beside a body, the jobs may also begin and finish their sections by hand.
tests: [`stolen-job-refused`](../../testing/cases/cases/stolen-job-refused.py), [`nor_is_one_that_it_runs_while_a_procedure_waits`](../../crates/holdfast/tests/sections/nesting.rs)
---
# stolen-job-refused: a thread pool's job is taken for a part of the body that waits for the pool (partly open)

**How it showed.** A body computes with rayon's `join` or `par_iter`. While it waits, its thread takes another job, whose `run` was `Invalid`. With eight threads that hit 77 to 248 of 400 sections. Release 0.2.0 committed them.

**Found by.** A model testing the clients.

**Cause.** [An inner section is refused](run-in-body.md) if a body is among its callers, and here one is.

**Fix.** Before Rust's interface refuses, it looks at its callers' names. If one of rayon's waits lies between it and the body, the code is a job that any of the pool's threads might have run, and on those nothing is refused either.
What rayon runs in place, such as the first half of a `join`, is still a part of the body.

The names were first matched with their paths. That failed in a build with line tables alone, where a function has a bare name and only its file tells its crate. Both forms count now.

**What is open.** A stripped program has no names, and nor are other pools known, such as TBB or a program's own. There the body may as well have made that job itself, and would then make it again at each try. Both make the same calls, so the library cannot tell them apart.
To let the job commit and refuse only at the body's next try would leave a commit behind a section that fails, and would still refuse the pool's jobs after a conflict. So it refuses at once.

A model testing the clients then found the same within a procedure, with rayon in any build: the job's call or section is refused as the procedure's own. Nothing is saved wrongly.
No fix was tried. Looking at the names would not be enough, since a thread keeps one flag for "in a procedure", which the job's own procedure would clear, and C++'s header keeps one call for each thread.

**Tests.** `a_job_that_rayon_runs_while_a_body_waits_is_no_part_of_that_body` and `rayons_waits_are_found_with_and_without_debug_information`; and the case `stolen-job-refused`, in C, and `nor_is_one_that_it_runs_while_a_procedure_waits`, which are expected to fail.

Eight threads had none of 800 sections refused, in a debug build, with line tables and thin LTO, and with fat LTO and no debug information. A true inner `run` was still refused in each.

**Cost.** Such a job's `run` takes a backtrace, and so does a `run` that is refused. The first one loads the program's symbols: that process peaked at 45 MB without debug information, and at 100 to 175 MB with it. A job that a body itself hands to the pool is not refused on the body's thread either, so a `run` in it commits at each try.
