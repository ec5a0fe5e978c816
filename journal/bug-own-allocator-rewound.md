# own-allocator-rewound: a restart wound back the program's own heap

**Refused in sections that store to few words. Open for the rest.**

**How it shows.** A section takes from the pool behind the program's `operator new`, through a pointer from outside or another file's inner function. The runtime and pure functions take from it too. A restart winds the pool back, and it hands their blocks out again.

**Cause.** The pass knows an allocator's variables by name, in the allocator's own file. Through a pointer, a store to them looks like any other.

**Fix, as far as it goes.** As for [a pure function's writes](bug-pure-function-misuse.md): if the real allocator has changed a word after the try did, the restart stops the program.

**Why the rest is open.** Only the first 255 words of a try are watched. And the runtime's own log grows through that allocator, so it may do so between the twin's load of the pool's pointer and its store. That store then gives the log's block away, with no restart at all, and with every value as the try last stored it.
It would take a heap of the runtime's own, for the log and for all of the library beneath it.

**Test.** `no_restart_winds_back_the_programs_own_heap`. Its first part demands the refusal. Its second, with a wider section, is expected to fail.

**Cost.** See the other entry.
