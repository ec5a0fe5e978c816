---
status: fixed
---
# own-allocator-rewound: a restart wound back the program's own heap

**Fixed. The restart is refused, and Holdfast takes nothing from the program's allocator in a block.**

**How it showed.** A section takes from the pool behind the program's `operator new` or `malloc`, through a pointer from outside or another file's inner function. The runtime and pure functions take from it too. A restart wound the pool back, and it handed their blocks out again.
Even with no restart, the runtime or the library could allocate between the twin's load of the pool's count and its store, which then gave that block away.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A18.

**Cause.** The pass knows an allocator's variables by name, in the allocator's own file. Through a pointer, a store to them looks like any other.

**Fix.** As for [a pure function's writes](pure-function-misuse.md): if the real allocator has changed a byte after the try did, the restart stops the program. The watch covers every store, fill, copy and add.
And nothing that the program did not ask for comes from its allocator while a body runs:

- The runtime takes all its memory from the C library's own heap.
- So does `libholdfast.so`, on x86-64, unless a sanitizer is loaded, which must see all blocks. An allocator that also replaces the `__libc_` names still serves it. Debian's jemalloc does not.
- The C library takes from `malloc` for each thread-local variable with a destructor. So the library's are made before the body.
- The loader takes from `malloc` when the runtime asks it about a function, which happens once for each. So does the start of a lane's thread. If `malloc` is the program's own, that try starts again.

**What the fix leaves to the program.** A `new`, a `throw` or a static's initialiser in the middle of taking from the pool allocates as it would with no section. An initialiser cannot start again, so there the loader's memory counts as its own.

**Bugs of this fix.** A tester of the C++ interface found three, on real processes. The library at first used the C library's heap only if it saw the runtime, which `--exclude-libs` hides. A lane that started inside a block took from the pool.
And with `-fsanitize=leak` every program with plain pointers crashed, since that replaces `__libc_memalign` but not `__libc_free`. The runtime now aligns blocks itself. Another tester found [a fourth](libc-heap-first-use-races.md).

**Test.** `no_restart_winds_back_the_programs_own_heap`, for each kind of write. `the_runtime_takes_nothing_from_a_pool_that_a_section_is_changing`, and `nor_do_the_libraries_beneath_it_from_a_pool_behind_malloc`. `with_the_leak_sanitizer`.

**Cost.** The watch takes 100 to 200 bytes for each line of 64 bytes that a try writes to outside its frames, but for long writes to blocks that it has allocated. So a large `memset` of older memory needs up to four times its size, where it needed its size.
Long moves and fills of older memory take about 18 times the processor time: 5,000 inserts and erases at the front of a vector of 200,000 numbers took 1.3 s, against 0.07.
A program with a `malloc` of its own has one more try for each library function that it first calls through a pointer, or at all if it is built with `-no-pie`. See also the other entry.
