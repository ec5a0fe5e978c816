---
status: fixed
---
# flexible-array-of-ptrs-misread: `->` missed some flexible arrays

**Fixed for plain structs. The rest is a form of [ptr-reads-outside](ptr-reads-outside.md).**

**Found by.** A model testing the fix of [exempt-flexible-no-build](exempt-flexible-no-build.md). Release 0.2.0 has it too.

**How it showed.** GCC refused `struct Node { long count; Ptr<Node> kids[]; }` for a raw pointer. Once it was exempted, `node->kids[i]` read nonsense. With both compilers, so did an exempted struct with an anonymous union or a base that has fields.

**Cause.** Fields are counted by initialisers, and GCC takes none at all for a struct whose flexible array's elements have a constructor. And a struct that could not be taken apart was taken to have no such array.

**Fix.** For such a struct, every question goes through the choice of an overload, which GCC makes before it refuses. A struct that cannot be taken apart ends in a flexible array if its last element refuses a value that converts to every type.

**Cost.** That last test errs toward reading the whole block, as for a last field whose constructor takes any `const T &`.

**What stays.** A class with a constructor or a private field takes no list of initialisers, so it must list its fields. So must one that has a field with no default constructor, or that cannot be taken apart and has the array within its last field.
Deriving from such a class would show the array, but only by stopping the build, also for programs that never read beyond the object.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`, in its case `a_last_array_goes_on_to_the_end_of_its_block`.
