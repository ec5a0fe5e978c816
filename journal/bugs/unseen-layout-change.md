---
status: limit
kind: unseen-code
summary: A root opens although a field that `HOLDFAST_FIELDS` omits has changed, or the scope of a comparison, or an enumerator outside -16 to 255 that is no power of two. [C++ does not show those](../../docs/guides/changing-types.md#what-is-checked).
workaround: List every field, and give such a type a new `holdfast_tag` when you change it.
tests: [`every_change_that_cpp_shows_is_refused_whichever_compiler_stored_the_root`](../../crates/ffi/tests/suite/layouts.rs)
---
# Changed C++ types that opened their root

Found by changing 23 stored types as a user might. Two kinds are fixed. What the language does not show at all is stated in [the guide](../../docs/guides/changing-types.md#what-is-checked).

## Fixed: a comparison or an engine with another template argument
We had left arguments out, because compilers spell them differently: `long unsigned int` and `unsigned long`, `{anonymous}::` and `(anonymous namespace)::`, `f` and `&f`.
Matching templates by their parameters' kinds cannot cover every mixture of types and values, nor a comparison nested in a template. So the compiler's text is hashed, less those differences.
A spelling that we have not met refuses a harmless rebuild, which is the safe side, and `forget_layout` undoes it. The hash is the type's tag, which is compared only where both
[layouts](../decisions/layouts.md) have one, so earlier roots open. That hash [missed much](layout-ignores-order.md), and the mangled name has replaced it.

## Fixed: fields of one type change places, and the language shows no names
In C++17 every type, size and offset is then as before. The program compiles to the same code as one that kept the struct and swapped its uses of the two fields, which no check of types could refuse.
C++20 shows the names, except those of bit-fields and references and, with GCC, of packed fields. `HOLDFAST_FIELDS` always does.

| option | result |
|---|---|
| A field's address as a template's argument, as in C++20 | GCC 12 and Clang 14 refuse all five forms that we tried in C++17. |
| Clang's `__builtin_dump_struct` | Gives the names with Clang 14, within undocumented format strings, while it reads the object. GCC has nothing like it, so the limit would stay. Not taken. |
| Names from the compiler's pass | Only programs with plain pointers have the pass. Not tried. |
| Demand C++20, or an annotation on every struct | Breaks programs that are right, and leaves bit-fields. |
| Stop the build if two unnamed fields have one C++ type | It would miss an enum beside its integer, `long` beside `long long`, and every layout that is stored already. |
| **Refuse a root whose layout has two fields that the comparison could not tell apart** | Chosen. The library compares each unnamed field with its siblings, by the rule that compares two layouts. So exactly those structs are refused in which a swap would pass. |

A stored layout with such fields is refused too, until `record_layout`. Otherwise a program that moved to C++20 would go on unchecked, since names count only where both sides have them.
Each layout is examined once for each attachment. The tests are `a_root_refuses_fields_that_cannot_be_told_apart` and `fields_are_in_doubt_if_a_swap_would_pass`.

## Limit: what else the language does not show
| change | why it passes |
|---|---|
| New code in a comparison or a hash | Its type is the same, and machine code differs between harmless builds. A container [checks a sample of its keys](edited-order-misses.md) instead. |
| A comparison moves to an enclosing class whose name has no capital | Neither printed nor mangled names tell a class from a namespace, and a migration keeps its old types in a namespace. If its order differs, the sample of keys may show that. |
| Fields that `HOLDFAST_FIELDS` omits | The list exists because the compiler shows none. A gap is no proof of one, since `alignas` and a table of virtual functions leave gaps too. |
| An enumerator outside -16 to 255 that is no power of two | C++ cannot list them, so each value has to be tried by itself, when compiling. The 55 powers of two were added for flags (`marks.cpp`). |
| A migration under a program that has opened the root | Its pointers no longer pass through the root. |
