# Two kinds of changed C++ type still open their root

**Open.** Found by changing 23 stored types as a user might.

- **Fields of one type change places,** and either program is built as C++17, which is GCC 12's default. Each is then read as the other. C++17 has no way to learn a field's name,
  so the two [layouts](layouts.md) are equal. C++20 shows the names, except in structs with bit-fields and, with GCC, in packed ones. `HOLDFAST_FIELDS` always does.
- **A comparison or a random engine differs only in a template's argument.** Compilers spell arguments differently, so comparing them would refuse harmless rebuilds.

Not tried: for plain pointers the compiler's pass knows the names, and could supply them. Demanding C++20 or an annotation for every struct would break programs that are right today.
