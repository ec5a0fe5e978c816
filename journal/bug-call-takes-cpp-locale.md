# call-takes-cpp-locale: a procedure's streams use the executor's unnamed C++ locale (open)

**How it showed.** After `std::locale::global` with a custom facet, streams in other processes' busy calls format by it.

**Found by.** A model reading the library's fixes.

**Cause.** A locale with no name does not reach the C library, whose locale is all that [a call's surroundings](bug-executor-surroundings.md) cover. No fix was tried.

**Test.** The case `call-takes-cpp-locale`, which is expected to fail.
