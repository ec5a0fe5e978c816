# Stored layouts

**The problem.** Add a field to the Rust guide's `Job`, and an amount of 300 came back as customer 300 and amount 0, with no error. Rust's check of a root
was one hash, which stopped at the first pointer. C++ compared only a tag that the programmer wrote, and not even the size.

**The choice.** A typed root keeps a description of every type that it leads to, as JSON. Each language writes that, and one function in Rust compares two.

## What to store

| option | why not |
|---|---|
| A deeper hash | It names no field, no tool can read data by it, and Rust and C++17 could never agree, since only one knows fields' names. |
| A binary form, built through calls of the C interface | A handle and half a dozen calls more, and a parser for every reader. The guide's example has 0.4 KB of JSON. |
| **JSON, with its hash beside the root's address** | |

The hash lies in the line that opening a root reads anyway, so a program with the same text reads no line more. A test counts the lines. A program in another
language reads the JSON once, and then remembers the pair of hashes. Nothing was added to the path of a commit. Setting a root now reads its old value, so
two sections that only set the same root conflict, where before they did not.

Opening a C++ root of two fields again within a try took 661 to 666 ns, against 561 to 564 ns for `hf_root_get` (three runs of 100,000, a release build without LTO, a busy machine).

The JSON is read by `serde-json-wasm`. With `serde_json` in the library, our own tests no longer compiled: it lets a `u64` be compared with its `Value`, so
`assert_eq!(total, steps.iter().sum())` is ambiguous in every program that links it.

## Where

- *In the root's own 512 bytes:* only 240 are free.
- *One block for all roots of a type:* it needs a count of references, a line that all those roots would write, and a second home to be up.
- *A hidden second root, to leave the backup format alone:* a second look-up at another home for each opening.
- **A heap block for each root,** on the home of the root's name. Programs check for leaks by comparing `allocations` with what they reach, so that leaves these
  blocks out. Backups got format 4 for the root's three new words. A program can write over the block and a salvage can lose it, so it is used or freed only if its hash is right.

## Old roots

A root of 0.1.0 gets a layout only from `record_layout`. The first idea was that `set_root` always stores one. But a root that is the head of a list is set in
every push, and the changed program would have pinned its wrong layout on the old nodes and shut the right program out.

`root_if` at first let a root without a layout pass for any type, as `root` does. A migration of such a C++ root would then have begun again after each crash,
on its own half-made data. Now it is an error.

## Names

Fields' names are compared, since two numbers that change places differ in nothing else. Structs' names are not: a program that uses `Ptr` in one file and plain pointers in
another needs two names for one layout. That alone would miss `Kilos a; Metres b;` changing places in C++17, so names do count when both layouts know both.

## Seeing a C++ struct

All of this was tried with GCC 12 and Clang 14.

| tried | result |
|---|---|
| Counting fields by a value that converts to anything | It counts each element of an array. Pairs of empty braces count fields, also beside an array of 2^27 pointers. |
| A structured binding on zeroed, unconstructed memory | Gives types and offsets. Kept. A bit-field, and in GCC a packed field, binds as a copy, and is found by setting one bit at a time. |
| Asking whether a structured binding would compile, by a statement expression in a lambda's return type | It would show classes with constructors. Clang accepts it, and GCC does not. A program should not need an annotation with only one compiler, so it is not used. |
| A field's address as a template's argument, for its name | Both refuse it in C++17, and take it in C++20. Kept for C++20. The object must be a `constexpr` union for GCC, and `no_destroy` for Clang. |
| The compiler pass, which sees everything | Not tried. Programs that use `Ptr` do not load it. |

The writer first used `std::string`. A test in which a section sets a root while it is halfway through taking from its own pool behind `malloc` then failed.
So the writer takes from the C library's heap, as the runtime does.

A class that cannot be seen could pass as opaque, by its size. That keeps old programs compiling, and silently checks nothing behind its pointers, which is the bug itself. So it stops the build.

With `g++ -O2`, in one run each, a file that only includes the header went from 1.3 to 1.6 s of CPU, and one that opens a root from 1.1 to 2.3 s.

## Showing the data

`holdfast show` decodes by these layouts alone. A layout knows a standard container only by its name, size and elements, and a ported solver keeps nearly everything in those.
So `show` knows libstdc++'s nodes, which its ABI fixes, and prints bytes for a container of any unexpected size. Writing that found two gaps in the check itself: an element's
alignment moves it within a node, and a `stack` was described without the container beneath it.

## Changes to standard classes

An independent check opened 23 roots as a changed type, and 8 were accepted. All 8 were classes of the standard library, which a layout knows only by name, size and contents.

| change | harm | now |
|---|---|---|
| A hash function gains or loses `noexcept`. | libstdc++ keeps the hash in each node only without it. After one was removed, a map found 0 of its 100 keys. | Refused. |
| `less` becomes `greater` in a `std::set` with `holdfast::allocator`. | Searches go the wrong way. Only the ready-made containers recorded their order. | Refused. Every standard class records it, by one rule. |
| A `time_point` gets another clock, or a `bitset` another length. | The same number has another meaning. | Refused. |
| A struct changes behind a `reference_wrapper`, or a `unique_ptr` with a deleter. | Nonsense, as behind any pointer. | Refused. |
| A comparison's template argument changes, or a random engine's constants. | As for a change to its code. | Accepted. Compilers spell arguments differently, so comparing them would refuse harmless rebuilds. |

The same check found that `slots[1]->amount = 5` compiled for a `Ptr<std::optional<Job>>`, and wrote to a temporary copy. That copy is now `const`, so the line stops the build.
