# own-allocator-rewound: a restart wound back the program's own heap

**The restart is refused. Open if the library allocates in the middle of the program's own allocation.**

**How it shows.** A section takes from the pool behind the program's `operator new`, through a pointer from outside or another file's inner function. The runtime and pure functions take from it too. A restart winds the pool back, and it hands their blocks out again.
Even with no restart, the runtime's log could grow between the twin's load of the pool's count and its store, which then gave the log's block away.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A18.

**Cause.** The pass knows an allocator's variables by name, in the allocator's own file. Through a pointer, a store to them looks like any other.

**Fix, as far as it goes.** As for [a pure function's writes](bug-pure-function-misuse.md): if the real allocator has changed a word after the try did, the restart stops the program. The log of stores and that watch take their memory
from the C library's own heap, whatever the program has replaced. So the watch needs no bound, and no store to the process's memory reaches the pool.

**Why the rest is open.** Between that load and that store, the program's inner function may also catch an exception or use the space. Then the rest of the runtime, the C++ library or the library beneath them allocates as the program does.
The C++ library's allocations cannot be led elsewhere. Nor is a count watched that the section only sets by `memset`, or in a copy of more than 64 bytes.

**Test.** `no_restart_winds_back_the_programs_own_heap`, in a narrow and a wide section. `the_runtime_takes_nothing_from_a_pool_that_a_section_is_changing`, whose second part is expected to fail.

**Cost.** The watch takes 32 to 64 bytes for each word of local memory that a try stores to outside its frames. See also the other entry.
