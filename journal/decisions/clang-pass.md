# A pass for Clang, and newer GCCs

**The problem.** Plain pointers worked with GCC 12 alone. With GCC 14 the pass did not compile, and `make install` then installed nothing.

## Newer GCCs

One renamed field was all that 13 to 15 needed. But GCC's own check of a plugin's version then refused the pass that it had just built: it compares the
arguments of `configure`, and conda-forge rewrites the paths among them in the headers but not in the compiler. We compare the release and its date.

## Where Clang's pass runs

| way | verdict |
|---|---|
| Last, as [GCC's](compiler-pass.md) and as in the trial | By then LLVM has turned small copies of pointers into integers, so the check for local pointers depends on the optimiser. Vectorised accesses need cases of their own, and LTO needs a plugin in the linker. |
| **First, before any optimisation** | Built. What sank `-fgnu-tm` was passes that made new accesses after it had run. Here each access is an opaque call from the start, so there is none to widen or move. Nothing has to be hidden from the inliner either. |

Coming first, an iterator's `this` looks like any pointer, and its fields go through the runtime. So a second pass runs after each inlining: it makes plain accesses of the calls
whose address has turned out to be the twin's own variable, and repeats with SROA until nothing changes.

The price: coroutines are split before the twins are made, since a twin must share its original's frame. So their frames are never elided.

## What the generated code does not say

The pass is a plugin of Clang's front end too, for four things: the mark on a mere declaration, the rules for pure constructors, the lines for warnings, and the types of copies.

- **Finding a function's declaration.** Mangling its name again fails for lambdas, which Clang numbers in the order of mangling. An annotation with a number was built first. Clang 14 drops it from constructors and
  destructors, so pure ones got ordinary twins, and `pure_constructors_and_destructors` failed. A section's name reaches every definition.
- **The types of copies.** Since LLVM 15 a pointer has no type. `!tbaa.struct` lacks arrays and is absent at `-O0`. Matching by line needs debug locations, and the code generator has copied its options before a plugin
  runs. Matching by size is ambiguous. So the copy's source `x` becomes `(&x)[0]`, which leaves a `getelementptr` with the type.

## One set of flags

Both compilers take `-fplugin`. It names a loader, which opens the pass for whichever has loaded it. A second package would have made users choose, and CMake projects branch.

## What GCC's tests found

- Twins lacked the personality routine that stops a thread's exit.
- `#pragma omp simd` in a twin made Clang warn that it could not vectorise a loop of calls.
- Calls never reached an executor: Clang has no `__builtin_clear_padding`, and a closure's padding held old pointers. The pass now writes the body of `clear_padding`.
- With conda-forge's Clang 22 each process was its own executor. Padding and a fixed load address were wrong guesses. That toolchain links without a build id, so the flags now ask for one.
  That was not enough: its `libstdc++.so` and `libgcc_s.so` have none either. With those two replaced, the tests of calls pass.

## What it costs

`bench/plain/run --compiler NAME` at `-O2`, on a busy machine. All are ratios to the same program without the pass. Instructions are Valgrind's counts. Each time inside a section is from one run, so only its size means anything.

| kernel | instructions outside sections, GCC 12 / Clang 14 | time inside a section, on local memory |
|---|---|---|
| sorting | 1.003 / 1.003 | 20 / 23 |
| hashing | 1.002 / 1.004 | 69 / 88 |
| a map of strings | 1.003 / 1.003 | 28 / 22 |
| pointer chasing | 1.003 / 1.005 | 5 / 4 |
| a vectorised loop | 1.000 / 1.000 | 45 / 58 |
| virtual calls | 0.921 / 1.001 | 6 / 5 |
| a global `thread_local` | 1.002 / 1.002 | 29 / 33 |

So coming first costs about what coming last does. Code grows 2.4 / 2.2 times. The second pass was not measured by itself.

**A false gain.** Clang's sections first seemed to cost nothing. The benchmark knew the pass by GCC's attribute, and so had run no section.

## What was run

`make test` has GCC 12 and Clang 14. For another release, put it first in `PATH`, set `OUT` to a folder of its own, and set `HOLDFAST_ONLY_COMPILER` to `g++` or `clang`.
Parts of the suite were run so with conda-forge's GCC 13.4, 14.4 and 15.3 and its Clang 22.1. Those toolchains could not link the cases with gold, nor Clang's with `-flto`. Clang 15 to 21 were not tried.
