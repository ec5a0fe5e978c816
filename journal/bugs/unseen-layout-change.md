---
status: limit
kind: unseen-code
summary: Two fields of one type that have changed places are read as each other, where [C++ shows no names](../../docs/guides/changing-types.md#what-is-checked), as in C++17. The program is then the same as one that only renamed them. Nor does a layout show new code in a comparison or a hash, a field that `HOLDFAST_FIELDS` omits, or an enumerator outside -16 to 255 that is no power of two.
workaround: Build as C++20, or use `HOLDFAST_FIELDS`.
tests: [`changes_that_cpp_17_does_not_show_are_refused`](../../crates/ffi/tests/suite/layouts.rs)
---
# Changed C++ types that opened their root

Found by changing 23 stored types as a user might. One kind is fixed, and the other is a **limit**.

## Fixed: a comparison or an engine with another template argument
We had left arguments out, because compilers spell them differently: `long unsigned int` and `unsigned long`, `{anonymous}::` and `(anonymous namespace)::`, `f` and `&f`.
Matching templates by their parameters' kinds cannot cover every mixture of types and values, nor a comparison nested in a template. So the compiler's text is hashed, less those differences.
A spelling that we have not met refuses a harmless rebuild, which is the safe side, and `forget_layout` undoes it. The hash is the type's tag, which is compared only where both
[layouts](../decisions/layouts.md) have one, so earlier roots open. That hash [missed much](layout-ignores-order.md), and the mangled name has replaced it.

## Limit: fields of one type change places, and the language shows no names
In C++17 every type, size and offset is then as before. The program compiles to the same code as one that kept the struct and swapped its uses of the two fields, which no check of types could refuse.
C++20 shows the names, except those of bit-fields and references and, with GCC, of packed fields. `HOLDFAST_FIELDS` always does.

| option | result |
|---|---|
| A field's address as a template's argument, as in C++20 | GCC 12 and Clang 14 refuse all five forms that we tried in C++17. |
| Clang's `__builtin_dump_struct` | Gives the names with Clang 14, within undocumented format strings, while it reads the object. GCC has nothing like it, so the limit would stay. Not taken. |
| Names from the compiler's pass | Only programs with plain pointers have the pass. Not tried. |
| Demand C++20, or an annotation on every struct | Breaks programs that are right. |

## Limit: what else the language does not show
| change | why it passes |
|---|---|
| New code in a comparison or a hash | Its type is the same, and machine code differs between harmless builds. Checking the stored order would read the whole container at each opening. |
| A comparison moves to an enclosing class whose name has no capital | Neither printed nor mangled names tell a class from a namespace, and a migration keeps its old types in a namespace. |
| Fields that `HOLDFAST_FIELDS` omits | The list exists because the compiler shows none. A gap is no proof of one, since `alignas` and a table of virtual functions leave gaps too. |
| An enumerator outside -16 to 255 that is no power of two | C++ cannot list them, so each value has to be tried by itself, when compiling. The 55 powers of two were added for flags (`marks.cpp`). |
| A migration under a program that has opened the root | Its pointers no longer pass through the root. |
