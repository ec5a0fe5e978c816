---
status: fixed
---
# call-takes-cpp-locale: a procedure's streams used the executor's C++ locale

**How it showed.** After `std::locale::global` with a custom facet, streams in other processes' busy calls format by it.

**Found by.** A model reading the library's fixes.

**Cause.** [A call's surroundings](executor-surroundings.md) covered only the C library's locale. One with no name does not reach that, and `setlocale` can part the two later.

**Fix.** They now cover the names of libstdc++'s global locale. One with no name counts as this process's alone, since nothing tells what its facets do.
The library finds `std::locale` by weak names, which also works where libstdc++ is linked statically. For a plugin's sake it looks again at each definition.

**Test.** The case `call-takes-cpp-locale`.

**Cost.** Programs with such a locale take turns at a busy line, even if all have made the same one. Each run copies the global locale twice.
