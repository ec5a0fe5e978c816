# plain-section-aborts: ordinary C++ ends the process when a section reaches it

**Fixed for copies of a `shared_ptr`, for `std::exception_ptr`, and for `localtime` and its kin. Open for the rest.**

**Found by.** A model reading the reference of 0.2.0.

**How it shows.** The process aborts with a message that names the call. The compiler warns only where it can follow direct calls within one file.

**Cause.** A try must be undone when it loses, and these change memory in ways that its log cannot see or put back.

**Fix.**

- Both passes announce the four functions of libstdc++ that add or drop a reference. A try may add references to an older object, and drop those again. If it is undone, the runtime drops the rest (`runtime/references.hpp`).
- A `std::exception_ptr` takes its reference at once, and gives it up when the try is kept. So an exception that one has held is destroyed no sooner than that.
- `localtime`, `gmtime`, `asctime` and `ctime` return a buffer of the thread's own, which the log covers.

**Cost.** In a section, a call for each change of a `shared_ptr`'s count.

**What stays.**

| still stops | why |
|---|---|
| dropping an older reference while others exist; `weak_ptr::lock` and `shared_from_this` on an older object | Another thread may then destroy the object, or leave that to a try which is undone. |
| locks, atomic writes, input, system calls | Others have seen the effect before the try is known to stand. |
| making a `std::regex`, `std::format`, `std::system_error`, reading from a stream | Each needs stand-ins for more of libstdc++'s compiled code. None was written. Searching with an older `std::regex` worked in a trial. |

Throwing `Invalid` instead would keep the process alive. But the reference promises the stop, and it holds alike in a static's initialiser or a pure function, which no section can leave.

**Test.** `plain::library::older_shared_pointers_and_exception_pointers_keep_their_counts`, and `library_calls_do_what_they_do_outside_a_section` in its case `calendars`. The rest: `containers::what_a_section_cannot_undo_leaves_its_process_alive`, expected to fail.
