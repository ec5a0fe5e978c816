# ended-epochs-grow: witnesses grow with the number of programs that have run

**This is open.**

**How it showed.** Each witness keeps 3 bytes for good for each program that it has served, and 100 for each that crashed. That counts as data, so new pages are refused in time. But nothing refuses a program, so ten million crashes take a gigabyte.

**Cause.** A program that is cut off looks like a dead one, and is promised its answer however late it comes back.

**What we tried.** The large part, the results of calls, is [now bounded](bug-results-pile-up.md). For the rest no fix keeps both promises: any number of programs may each be owed a bit of its own, so a bounded witness must forget an answer or turn programs away. Refusing their writes bounds nothing, since a refused try leaves a record too. Refusing to attach would shut out the programs that could free memory.

**Test.** `a_witness_does_not_grow_with_the_number_of_programs_that_have_crashed`, in the server's `outcomes.rs`. It is expected to fail.
