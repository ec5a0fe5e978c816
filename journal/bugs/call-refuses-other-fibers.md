---
status: open
kind: crashes
summary: While a fiber is suspended in a procedure, its thread's other fibers cannot make a call, or begin a section inside a body.
workaround: Do not yield in a procedure.
tests: [`a_procedure_that_has_yielded_encloses_no_other_fiber`](../../crates/holdfast/tests/sections/nesting.rs)
---
# call-refuses-other-fibers: a procedure that had yielded shut its thread's other fibers out (partly open)

**Found by.** A model testing the clients.

**How it showed.** While one fiber was suspended in a call's body, every section of the thread's other fibers was refused, even a read-only one. Release 0.2.0 does the same.

**Cause.** "In a procedure" was a flag of the thread.

**Fix.** Where the flag is set, a section is refused only if [a body is among its callers](run-in-body.md).

**What is open.** Those fibers still cannot make a call. C++'s header keeps one call for each thread, and programs have that compiled in, so a retry of the first call would run the second one's closure.
Nor can they begin a section inside a body of their own, since the search does not tell a procedure from another body. No fix was built for either.

**Test.** `a_procedure_that_has_yielded_encloses_no_other_fiber`, whose last part is expected to fail.

**Cost.** A procedure is no longer refused a section that it begins on another fiber, just as on another thread. Nor is it if it runs on a fiber and has no unwind tables.
