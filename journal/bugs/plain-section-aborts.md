---
status: open
kind: crashes
summary: A plain section ends its process if it takes a lock, makes a `std::regex`, calls `std::format`, uses `std::exception_ptr`, or copies an older `shared_ptr`. The compiler warns only of direct calls within one file.
workaround: Do those outside the section, or in a `HOLDFAST_PURE` function.
tests: [`what_a_section_cannot_undo_leaves_its_process_alive`](../../crates/ffi/tests/suite/containers.rs)
---
# plain-section-aborts: ordinary C++ ends the process when a section reaches it

**Fixed for `localtime` and its kin. Open for the rest.**

**Found by.** A model reading the reference of 0.2.0.

**How it shows.** The process aborts with a message that names the call. The compiler warns only where it can follow direct calls within one file.

**Cause.** A try must be undone when it loses, and these change memory in ways that its log cannot see or put back.

**Fix.** `localtime`, `gmtime`, `asctime` and `ctime` return a buffer of the thread's own, which the log covers. That costs nothing.

**Tried, and undone.** A try could add references to an older `shared_ptr` or `std::exception_ptr`, and its undoing dropped them again. That passed forced restarts with both compilers.
Then a model that read it passed such a copy by value to a `HOLDFAST_PURE` function, which dropped the reference unseen. One restart dropped it again, and the object was destroyed under its owner (restart-drops-reference, restart-drops-exception).
Not dropping would keep the object alive for good, with a wrong count. The stop is better than either.

**What stays.**

| still stops | why |
|---|---|
| copying an older `shared_ptr`; `std::exception_ptr` | See above. |
| locks, atomic writes, input, system calls | Others have seen the effect before the try is known to stand. |
| making a `std::regex`, `std::format`, `std::system_error`, reading from a stream | Each needs stand-ins for more of libstdc++'s compiled code. None was written. Making a `std::regex` stops first at `ctype::do_tolower`, and its code also refers to `collate`, `regex_error` and reading numbers from an `istringstream`. Searching with an older `std::regex` worked in a trial. |

Throwing `Invalid` instead would keep the process alive. But the reference promises the stop, and it holds alike in a static's initialiser or a pure function, which no section can leave.

**Test.** `plain::library::library_calls_do_what_they_do_outside_a_section` in its case `calendars`. The rest: `containers::what_a_section_cannot_undo_leaves_its_process_alive`, expected to fail.
