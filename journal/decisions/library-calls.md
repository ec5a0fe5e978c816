# Library calls in plain sections, and warnings at build time

**The problem.** In a trial port of a solver, `steady_clock::now`, `snprintf`, `stoi` and `to_string(double)` compiled without a word and
aborted when a section reached them. A rare path, such as the text of an error, would have aborted in production.

## Making the calls work

| way | verdict |
|---|---|
| Call them as they are | Right for functions of numbers alone. Any other faults on the space, or writes to local memory that no restart puts back. |
| Compile our own `printf` and `strtod` with the pass | Not built: thousands of lines, and answers that could differ from the C library's. |
| **Copy in, call the library, copy out** | Built. The copying is ordinary code compiled with the pass, so the checks for executors and for static initialisers apply with no more work. |

- **`snprintf`** must know its arguments, since `%s` may point into the space, and with a precision need not end in a zero. glibc's `parse_printf_format` gives
  the types but not the precisions. One call for each conversion would lose `%2$s`. So we read the format, and hand the library a `va_list` of our own making.
- **`strtol`** copies only the letters that could belong to one number. Copying the whole string would make a loop over a long text quadratic.
- **A clock** sends a `plain::call` back to its caller. Another machine's `steady_clock` has another origin, so the executor's answer would be wrong.
- **`rand`** stays refused. A failed try would use up numbers, and a seeded solver would then give other results than it does locally, in silence.

`plain_library.cpp` compares each kind with the same code outside a section, with restarts all through it. It found one older fault: a call through a pointer went by the
one name that `dladdr` gives, which for `vsnprintf` is `__vsnprintf`. Such a call is now also looked up by address.

## Reporting the rest

[The pass](compiler-pass.md) gives every function a twin, and so at first refused only at run time. But it knows the bodies of sections by their names, and can follow direct calls from them.

| way | verdict |
|---|---|
| An error, or the compiler's own warning | Either breaks a correct program whose section has a `perror` that it never reaches, the second under `-Werror`. |
| Warn of every callee that the file does not define | Most of those have twins in the program's other files. |
| **Print a warning ourselves, for callees from system headers that are in no list of stand-ins** | Built. The runtime and the pass include the same lists. |
| `.gnu.warning` sections, so that the linker reports across files | Not built. It would see one file further and no more, and `--fatal-warnings` would make it an error. |

A static variable's initialiser may call anything, so the search stops at `__cxa_guard_acquire`. A refusal inside a library's header is reported at the program's line that led there, once.

## Printing and string streams

A second trial port, of an exam timetabler, printed its progress under its lock and built names in an `ostringstream`. It got eight warnings, and stopped.

| way | verdict |
|---|---|
| Print at once, in each try | Not built. A line would come twice, or report what never committed. |
| Instantiate the streams in the runtime, as `std::string` is | Not built. That would replace them in the whole program, and `put` would write into a file's buffer ahead of what is held back. |
| **Stand in for each `<<`, and hold a file's output until the try is kept** | Built. The library spells each number, with the stream's own flags and locale. |

Both had to come together: once `<<` has a stand-in, the build can no longer warn of `std::cout << x`. Holding output back would have swallowed the message before an `abort`, so a section that stops prints what it has for the standard error.
Reading from a stream stays refused, and the build warns of it.
