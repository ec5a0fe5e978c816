# `Ptr` as an iterator

**The problem.** In a first port of a solver, `++p`, `*n += 1`, `p[i].field`, `std::sort` and a stored `std::pair` did not compile.

| what `*p` could be | for | against |
|---|---|---|
| A `T &` to the try's copy, as `->` uses | Everything compiles. | In that port a read through such a copy took 617 ns, against 18 ns by `*p`. And `p[i] = x` would read first, which costs round trips and conflicts. |
| A temporary that derives from `T`, and writes itself back | `p[i].field` compiles. | Two of them for one object lose each other's writes, and a reference to a field dangles. Not built. |
| **A temporary with operators** | No access got slower. | No `.field`. |

`borrow(n)` covers the rest. It makes one copy for the whole range, so its cost is paid once and its pointer is an ordinary one.

**What failed.** `std::stable_sort` passes `*p` on as a `const` lvalue. Letting that convert would also let `const auto old = *p;` compile, and `old` would then follow later writes,
silently. So the conversion stays for temporaries only, and that algorithm needs `borrow`.

A `std::pair` is not trivially copyable only because it defines its assignment. The space needs no more than a trivial copy constructor and destructor, so that is now the condition.
