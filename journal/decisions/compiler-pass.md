# A compiler pass of our own for plain pointers

**The problem.** [The first attempt](plain-pointers.md) stood on GCC's `-fgnu-tm`. Small programs showed that it loses updates
in silence. A loop became a `memset` that no restart undid, a returned struct was stored unseen, a bit-field overwrote its
neighbours, and a local `__int128` was not restored. Ordinary loops aborted, and a block of nothing but `plain::add` was dropped.
The runtime had four faults of its own, listed below. In a trial, 99 of 353 random programs came out wrong.

The cause is common to all. `-fgnu-tm` instruments in the middle of the optimiser, and any pass that does not know about it
may make, move or merge accesses. So a pass of ours must come last.

## Options

| way | verdict |
|---|---|
| More flags for `-fgnu-tm` | In the trial `-fno-tree-loop-distribute-patterns` cured the loops, and nothing else. |
| A last pass that instruments each function in place, behind a test of "is a section open?" | The trial's. All 353 programs were right, but code outside sections took up to 2.6 times as long. A signal handler that interrupts a section is taken for a part of it. |
| Two bodies in one function, chosen at its entry | Weighed on paper. Each call pays for the test and for the larger frame, and the signal handler remains. |
| A twin copied *after* the optimiser | Weighed on paper. It would hold the vectoriser's masked stores, gathers and scatters, in each target's own form. The trial stopped on scatters. |
| **A twin copied after inlining, optimised by itself with no vectoriser, and instrumented last** | Built. |

With separate twins, *which code runs* says whether we are in a section, and no flag does. So `HOLDFAST_PURE`, signal handlers
and the runtime's own calls need no special care: they are originals.

## What it costs

`bench/plain/run`, GCC 12.2, the least CPU time of 25 runs, on a machine with a load of about 45 on 32 cores. Instructions are
Valgrind's counts. All are ratios to the same program without the pass, at `-O2` / at `-O3 -mavx2`.

| kernel | time outside sections | instructions | time inside a section, on local memory |
|---|---|---|---|
| sorting | 1.01 / 0.99 | 1.002 / 1.002 | 10 / 10 |
| hashing | 1.00 / 1.00 | 1.001 / 1.002 | 23 / 15 |
| a map of strings | 0.99 / 0.99 | 0.993 / 0.993 | 11 / 12 |
| pointer chasing | 1.00 / 1.00 | 1.002 / 1.002 | 2 / 3 |
| a vectorised loop | 0.99 / 1.01 | 1.000 / 1.001 | 33 / 82 |
| virtual calls, half through a thunk | 1.04 / 0.97 | 0.921 / 0.921 | 6 / 5 |
| a loop over a global `thread_local` | 1.01 / 1.04 | 1.001 / 1.553 | 14 / 16 |

The object file has 2.2 to 2.4 times the code, and takes 1.3 to 1.5 times as long to compile. The last two kernels measure two things that the
pass changes in ordinary code; see the decisions below. Of 30 functions in an earlier version of the benchmark, only the thunk and its class's
two methods differed from what GCC makes without the pass.

The times inside a section were taken before twins read global variables through the runtime.

**A false alarm.** The vectorised loop once took 1.12 times as long, and its median stayed 1.15 over 120 more runs, with the same
instructions. The linker had put it at another offset in a cache line. With functions aligned to 64 bytes it was 0.98 to 1.01, so the
benchmark aligns them.

## Decisions

**Finding a twin.** A call within one file goes straight to the twin. Any other looks the callee's address up in a hash table, which each
executable and library fills from an ELF section. The trial marked the bytes before each function instead. With a table, an inline
function has a twin even when the linker keeps the copy from a file that was built without the pass. `bindings/cpp/plain/abi.hpp` is all that a pass
for another compiler has to produce.

**Refusals come at run time.** Every function gets a twin, and the pass cannot know which of them a section will reach. So what cannot be undone
becomes a call that stops the program and names it. That is a loss: `-fgnu-tm` refused at compile time. It also refused `std::vector` and
`std::string`, which now work on local memory. A stop is a poor way to learn that `std::map` calls into libstdc++, so such functions have stand-ins.

**A failed access leaves by `longjmp`,** with no destructors, and all that the try did is undone. The trial had tried the other ways: throwing
skipped destructors, since the optimiser assumes that a load cannot throw, and running on with zeros crashed.

**An exception from a nested block** must drop that block's writes, and a section cannot drop a part. The trial failed the whole section. Keeping old bytes
costs a read for each write, and nesting is common while throwing is rare. So the first such exception starts the section again, and only then are they kept.

**A function's static variable is initialised for good.** Undoing it would be exact, but its guard would then be held until the commit. On paper that
deadlocks with a thread that is initialising a second static that needs the first. Instead the runtime stops an initialiser that touches the space, or is entangled
with memory that the try may undo. At first a plain value that it was given in a failed try did stay; [a review](../runs/bugs-review-2.md#plain-pointers) closed that.

**Global thread-local variables too.** At first they were made by ordinary stores and undone, which seemed exact. But one function initialises all those of a file.
A section that used one of them also made, and then freed, a vector that belonged to a `HOLDFAST_PURE` function: a double free. That function now stays out of
line and runs as the original. The pass puts the test of its guard back into the callers, but GCC no longer takes the test out of loops, which is the 1.55 above.

**Thunks become ordinary functions,** since one that is written straight in assembly would jump to the original.

**Bare blocks are gone.** They were GCC's syntax, and had no way to report a failure.

## The runtime's faults

| fault | cause | now |
|---|---|---|
| A nested block that threw saved half its writes. | Only blocks with a cancel in them kept old bytes. | See above. |
| After a failed allocation no later block committed. | `bad_alloc` left through code that GCC took for unable to throw, so the block stayed open. | A lack of memory ends the try like any failure. Fills and copies need none. |
| A block in a destructor at exit saved wrong bytes. | Its buffers were in a `thread_local` that had been destroyed. | A block's state is on the stack of `atomically`. |
| A fenced program aborted while the root was away. | A failure of `hf_begin` was taken for misuse. | It is thrown. |

Looking for siblings found three more. A section used the freed handle once its `Space` had gone, as at exit after `main`; now it stops with a message.
`Map<K, std::optional<V>>` reported every missing key as present. And `Section::root` cut a name at a zero byte, so two names shared a root.

## What the new tests found in the new pass

- **Twins shared their originals' record of clobbered registers.** GCC's function for copying a node of the call graph copies that pointer, and
  callers then kept values in registers across a call to a twin. At `-O2`, `-O3` and `-Os` it gave a crash, a wrong result and a stray exception.
- **A 512-bit integer.** With AVX-512, GCC makes one out of a `memcpy` of 64 bytes, and the pass took it for a bit-field. The seventh Csmith seed found it.
- **Under LTO twins caught no exceptions,** because a function that is added late gets C's way to unwind.
- Crashes of the compiler: in analyses that GCC runs on a new function, with `-fnon-call-exceptions`, on `asm` with no operands, and under LTO.

**A wrong guess:** that the garbage collector caused the first of those crashes. It happened without collections too.

**The long run.** 1,400 Csmith programs, 200 at each of `-O0`, `-O1`, `-O2`, `-O3`, `-Os`, `-Og` and `-O3 -march=native`, with their variables spread over the space, the
heap and globals, and with each try made to fail later than the last. 1,230 ended within 50 ms on local memory and could be judged. All were right. It took six minutes
(`HOLDFAST_PROGRAMS=200`); `make test` runs ten at each level. Csmith writes C, so C++ rests on the cases in `plain_code.cpp`.

## Why the old tests missed all this

They were written by asking what the *runtime* does, so they had one line for each of its entry points, and trusted the compiler to call them.
They had already found four faults in GCC, and we wrote those into the guide when we should have taken them as a sample. Restarts came only at the commit, or at one chosen
place. No test compared a section with the same code on local memory, and none ran out of memory, ran at exit, or was fenced.

Now every case is compared with local memory, with restarts all through it, and most of the programs are not written by us. The new cases for loops,
bit-fields, returned structs and the runtime's four faults were run against the old code, and fail there. Those for the wide local and for `plain::add` need
a bare block to fail there, so they were checked against a runtime with the undo, or the add, taken out.
