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
