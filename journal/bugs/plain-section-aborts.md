---
status: fixed
---
# plain-section-aborts: ordinary C++ ends the process when a section reaches it

**Fixed.** `localtime` and its kin work. For the rest the section is undone, and throws `Invalid` with the place.

**Found by.** A model reading the reference of 0.2.0.

**How it showed.** The process aborted with a message that names the call. The compiler warns only where it can follow direct calls within one file.

**Cause.** A try must be undone when it loses, and these change memory in ways that its log cannot see or put back.

**Fix.** `localtime`, `gmtime`, `asctime` and `ctime` return a buffer of the thread's own, which the log covers. That costs nothing.

**Tried, and undone.** A try could add references to an older `shared_ptr` or `std::exception_ptr`, and its undoing dropped them again. That passed forced restarts with both compilers.
Then a model that read it passed such a copy by value to a `HOLDFAST_PURE` function, which dropped the reference unseen. One restart dropped it again, and the object was destroyed under its owner (restart-drops-reference, restart-drops-exception).
Not dropping would keep the object alive for good, with a wrong count. A refusal is better than either.

**What stays.**

| still refused | why |
|---|---|
| copying an older `shared_ptr`; `std::exception_ptr` | See above. |
| locks, atomic writes, input, system calls | Others have seen the effect before the try is known to stand. |
| making a `std::regex`, `std::format`, `std::system_error`, reading from a stream | Each needs stand-ins for more of libstdc++'s compiled code. None was written. Making a `std::regex` stops first at `ctype::do_tolower`, and its code also refers to `collate`, `regex_error` and reading numbers from an `istringstream`. Searching with an older `std::regex` worked in a trial. |

**Throwing in place of the stop.** Each of these is noticed before it has any effect, at a point where a conflict could end the try too, so the same jump leaves it. The message ends with an `addr2line` command, as that for a local pointer does.
The process still stops where no section can be left, in a static's initialiser or a pure function, and where the program has called `exit`: it has asked to end, and has often printed why.

**Test.** `plain::library::library_calls_do_what_they_do_outside_a_section` in its case `calendars`, and `plain::exceptions::a_lock_throws_with_its_place_and_mpi_may_map_memory_beside_the_space`.
