---
status: limit
kind: unseen-code
summary: A pointer to a process's own memory is saved if it is written with no type to show it, as from C or by `memcpy`, or in a type that `allow_pointers` exempts. So is one in a union or a variant to which no typed root leads or that has it in an `Opaque` class, or in a small optional that the compiler takes apart, and with GCC 12 an array of them in a class that hides its fields. The next process crashes on it.
workaround: Keep only pointers into the space there.
tests: [`a_local_pointer_that_is_copied_as_bytes_is_not_saved`](../../crates/ffi/tests/suite/plain/mod.rs)
---
# local-pointers-in-space: a local pointer can be saved as bytes

**Fixed where the pass knows the type ([local-pointer](local-pointer.md)). Fixed for `Ptr` and the collections too: see the end. A root [refuses a union that has one](union-saves-local-pointer.md). The rest is a limit.**

**How it shows.** A pointer to the process's own memory is saved, and the next process crashes on it or reads nonsense. That is still so if it is written by `hf_write`, in a struct through `holdfast::Ptr`, or by a block as a number, in a union, or by `memcpy`.
A block is refused even then if the pointer leads into memory that its try has allocated and kept.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A20.

**Cause.** The space holds bytes, and nothing there says which are pointers.

**Why it is open.** Without the type, the very same bytes may be a number, or the stale contents of padding, of an unused buffer or of an empty `std::optional`. Those often spell an address in the process. Refusing them would stop right programs at random.
That was built and tried: each aligned word that is written to the space was taken for a pointer. It caught the open test, and `std::copy` of pointers, which becomes a `memmove`. It also refused a struct with a short name in a `char[64]`, whose unused bytes came from the stack.
In Rust, `Plain` keeps pointers out.

Two places know the type, and each was tried:

- *`std::copy` and its kin, in a block.* That is fixed. The pass marks their `memmove` with the element's pointers before anything is optimised. The program's own `memcpy` is left alone, since a header may be followed by any bytes.
  A tester found that GCC trimmed such a copy if its length was known, so that the wrong words were checked, and that `std::ranges::copy` had no mark. The length is now hidden from the optimiser, also outside blocks.
- *A struct through `Ptr`.* C++ cannot list members, but an aggregate can be made from values that turn into any type, and those that become pointers can leave a mark. That was built, and run on some forty kinds of struct.
  It finds plain members, also in arrays and bases. It sees nothing in a class with constructors, nor in any struct that has a `std::optional`. And under GCC it takes an anonymous union for its first member, so it would refuse the numbers
  or stale bytes of a right program. So it was not kept. Refusing such structs when they are compiled would also stop those whose pointers lead into the space.

**Test.** `a_local_pointer_that_is_copied_as_bytes_is_not_saved`, which is expected to fail.
For `std::copy`: `a_pointer_to_the_processs_own_memory_is_not_saved`, in its cases `one_in_an_array_that_is_copied`, `one_that_ranges_copy_copies` and `numbers_that_are_copied_are_not_taken_for_pointers`.

**Cost.** Such a copy into the space looks at each pointer, as an assignment does.

## Through `Ptr`: refused when it is compiled

A struct with a `const char *` is the form that ordinary programs meet, so stopping those whose pointers do lead into the space is the smaller harm. They write one line, `allow_pointers`.

| tried | result |
|---|---|
| Asking whether a constant can be `bit_cast` to the type, as calls do | GCC 12 does not look into arrays. Both compilers refuse bit-fields here, and GCC any class whose constructors are not `constexpr`. |
| **The fields that [layouts](../decisions/layouts.md) find, and that question only for a class that shows none** | Finds pointers in arrays, nested structs, pairs, optionals and string views, and accepts bit-fields and optional numbers. |

Loading such a type, and pointing to one of its other fields, still compile. GCC 12 still misses an array of pointers in a class that hides its fields and does not list them. A root cannot lead to such a class.
That question is all that C++ can ask of a class that hides its fields, and GCC 12 answers it alike for an array of pointers and one of numbers. So only refusing every such class would close it, `class Job { long id; }` too.
Bytes from C, from `memcpy` or as a number have no type, so they stay a limit.

**Test.** `a_raw_pointer_is_not_saved_through_a_ptr_or_a_collection`.
