---
status: fixed
---
# poisson-aborts, static-after-stoi: `signgam` and `errno` counted as the program's variables (fixed)

**Found by.** A model testing the C++ clients of 0.2.0.

**How it showed.** Threads that drew from `std::poisson_distribution` aborted at a retry. A static that `std::stoi` initialises aborted if the section had called `stoi` before.

**Cause.** `lgamma` sets the global `signgam`, so a retry saw another thread's write. `stoi` saves `errno`, so the initialiser seemed to read what the section had written.

**Fix.** The log exempts both. An initialiser may call `__errno_location` and the functions of `<cctype>`.

**Cost.** None.

**Test.** `plain::library::what_the_libraries_do_by_the_way_stops_no_section`.
