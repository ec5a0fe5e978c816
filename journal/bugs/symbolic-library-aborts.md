---
status: open
kind: crashes
summary: A plain section throws `Invalid` if it calls into a shared library that is linked with `-Bsymbolic`, or that hides the runtime's names by `--exclude-libs` or a version script. Nothing is saved.
workaround: Use `-Bsymbolic-functions` or `-fvisibility=hidden` instead.
tests: [`a_library_that_hides_its_runtime_works_in_sections`](../../crates/ffi/tests/suite/plain/mod.rs)
---
# symbolic-library-aborts: a section stops in a library that keeps to its own runtime

**Fixed for `-Bsymbolic-functions`. Open for `-Bsymbolic`, and for a library that hides the runtime's names.**

**Found by.** A model testing the C++ clients. Release 0.2.0 has it too.

**How it showed.** A section called into a shared library that was built with the pass, and linked with `-Bsymbolic-functions`, as Ubuntu's packages are. The program stopped, and was told to use the flags that it had. Nothing was saved.

**Cause.** The runtime is a static library, so each module may have a copy. The loader makes them all use the first, unless a module binds its own functions. That one then listed its twins in a table of its own.

**Fix.** The tables, the space in use and the waiting output are variables with external names, which that option leaves to the loader. So all copies work on one state.

**Cost.** The runtime reaches those variables through the table of addresses.

**Why the rest is open.** `-Bsymbolic`, `--exclude-libs` and version scripts bind variables too. Only a runtime that is a shared library would mend that, and it was not tried. The message now names this cause.

**Test.** `plain::a_library_that_calls_its_own_functions_shares_the_programs_runtime`. The rest: `a_library_that_hides_its_runtime_works_in_sections`, expected to fail.
