---
status: fixed
---
# `show` and Python misread small and wide numbers

Covers show-wrong-chars and py-misreads-numbers. Found by models testing the commands and the library.

| how it showed | cause | fix |
|---|---|---|
| `show` printed the `char` bit-fields 3 and 5 both as "S". | It ignored a `char`'s bits. | They are numbers. |
| It printed -2 and -1, or two Latin-1 keys, alike. | It replaced what was not UTF-8. | Such a `char` is a number, and such text is escaped. |
| It printed `{1, 0, 2, 3}` as one character. | It stopped at the first zero. | It drops only the zeros at the end, as Python does. So it also shows what a shorter `strcpy` left behind. |
| Python read a `char` bit-field of -3 as 13. | Only the kind `signed` had a sign. | A `char` has the machine's. |
| Python read a `__float128` of 1.5 as 0. | Its layout was that of a `long double`. | It is opaque. A root of 0.2.0 cannot tell the two apart, and nor can the bytes: 1.5 is also a `long double` of 0 with dirty padding. So there Python refuses both until `record_layout`, and its records have all 16 bytes. |
| Python rounded a `long double`, and so changed it by storing it back. | It made a `float`. | It does so only where that is exact. |

**Tests.** `test_fields.py` compares both readers with C++ on seeded bytes. `marks.cpp` has the two wide floats, and `test_releases.py` has them as 0.2.0 stored them.
