---
status: fixed
---
# run-in-body: a `run`, `load` or `call` inside a body committed at each outer try

**How it showed.** A body deposited 10 through a function with a `run` of its own, lost once, and 20 arrived. So it went in C, C++ and Rust, and in read-only bodies too.

**Found by.** A model testing the connectors, as `run-in-body-c` and `run-in-body-cpp`.

**Cause.** Only plain sections and Python looked for an outer body.

**Fix.** Every body, of every language, runs through one function of the library, `as_body`. A writing `run`, a `load` or a `call` below it is `Invalid`. Sections that are begun by hand stay legal.

A flag for each thread would have been wrong: it refuses a fiber that merely shares a thread with a suspended body, and refuses everything after a `longjmp`. So a count only says when no body is open. Otherwise the unwinder looks for `as_body` among the callers.
Where it meets code without unwind tables on the thread's own stack, it [searches the rest for a mark](fiber-within-stack.md). A forked child and an exit handler are outside the body. An async body counts only while it is polled.

**Tests.** `no_body_may_run_a_writing_section_a_load_or_a_call`, in Rust and for C and C++, and `a_body_that_waits_or_has_panicked_encloses_nothing`.

**Cost.** A new refusal, an indirect call for each try, and two more functions in the C header. A thread with a suspended body walks its stack at each `run`.
