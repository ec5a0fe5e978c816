# Standard containers in the space

## The problem
A trial port of a solver of 227 lines, written with standard containers and mutexes, needed 102 new lines with plain pointers and 183 with `Ptr`. The guide said to keep containers out of the space.
An allocator of ten lines over `plain::allocate` made them work there, but a solver does not keep its types on one side. It parses a `Shipment` before it takes a lock, copies a route out to improve it, and moves the result back.

An exception adds a danger. It drops the section's writes and allocations, and keeps its local changes. A local container would then own a block that the heap gives to somebody else.

## Options
The first three were weighed on paper.

| a container's buffer lies | outside a section | returned from one | after an exception |
|---|---|---|---|
| always in the space | stops the program | stops at the first use; leaks if the process dies | owns a block that is free |
| in the space while a section is open | works, until a section grows it | the same | the same |
| locally, and is moved in at the commit | works | works | works; but moving needs every pointer, and the runtime sees only bytes |
| **where the container lies** | works | works | works |

The allocator tells by its own address. That alone is not enough, for two reasons.

**Containers allocate through copies.** `unordered_map` and `deque` rebind their allocator on the stack, and a vector's move assignment makes a temporary vector. So a copy of an allocator in the space gives out the space too: it is a *borrower*.
The section counts borrowers. If one is alive at its end, by a return or an exception, the try is undone, local memory included, and `Invalid` is thrown. The body's own exception cannot come out then, since undoing frees what it holds.
Borrowers in the body's frames are counted apart, and only inner sections mind them. libstdc++ 12 never destroys the allocator of a node handle that is inserted, so one count would refuse `map.insert(other.extract(key))`.

**A move constructor never asks the allocator.** `return std::move(plan.route)` and `trucks.push_back(std::move(truck))` are everyday code, and with true aliases both would be refused. So the aliases name a thin subclass,
whose move constructor and `swap` move the elements when the sides differ. A variable in the body's frames borrows instead. Otherwise each `std::swap` in a sort would copy its buffers twice, and leave pointers into them dangling.

## What went wrong
- The subclass first passed a default allocator to `vector(vector &&, const allocator &)`, expecting the copy in the space to decide. libstdc++ compares the argument, so a local buffer was handed over. The check for stray pointers refused it.
- A move assignment between unequal allocators leaves some containers full of moved-from elements. Programs count on an empty source, so the subclass clears it.
- We expected every local pointer in an element to be caught, since a custom allocator makes libstdc++ construct elements one by one, with their types. Pointers, structs, `string_view` and `std::string` are caught at `-O0`, `-O2` and `-O3`.
  `std::optional<long *>` is not: it is a union, and so part of [an open bug](../bugs/local-pointers-in-space.md).

## The port
`examples/port/local.cpp` was written first, but with the port in mind, and with its jobs in hand kept in the shared data. It has 285 lines that are not blank. The port takes out 34 and puts in 39,
or 20 and 25 if indentation is ignored. It compiled and passed its audit at the first attempt.

That first port only replaced each lock, and so copied the fleet inside the section that takes a job. With 400 orders and four threads, on one node that shared four cores with the solver, in alternate runs:

| the fleet is copied | seconds | round trips | sections | tries |
|---|---|---|---|---|
| in the writing section | 35, 45, 37 | 163,000 to 200,000 | 3,300 to 3,500 | 6,200 to 6,800 |
| **in a read-only section** | 10, 18, 14 | 67,000 to 75,000 | 5,000 to 5,400 | 8,200 to 8,900 |

The local solver takes 0.33 s. Its searches are well under a millisecond, and each is paid for with two commits at one busy queue and a copy of the fleet. So this port gains survival, and no speed.

## A second port
An exam timetabler of 230 lines, with nested vectors, sets, optionals, variants and a random engine in its state, needed three things beyond the guide: [streams](library-calls.md#printing-and-string-streams),
a `holdfast::vector` for a local copy, and `new (plain::shared)` for a `make_unique`. The error for the last named no place, so a stray pointer now keeps the calls that stored it.
It then passed its audit through six killed workers and a killed node. But Python could read only its vectors and strings, `show` took no index in a map, and gdb gave a vector behind a global pointer the size 0.

## Left out
- **A placement hint.** Allocating `near` the container would put a map, and all that it leads to, on one home.
- **A conversion to `std::vector`.** `const std::vector<int> &route = truck.route` would compile, and go stale without a word. A temporary, such as a section's result, cannot go stale, and converts. `string` always does, since `stoi`, exceptions and most functions take a `std::string`.
