---
status: open
kind: wrong
summary: A C++ map or set whose comparison or hash has been edited misses keys, if the edit concerns too few of them to show in a sample of about 30. A process checks only the first few dozen containers of a type. A `priority_queue` has no such check, nor has `erase` or `extract` by iterator, which may crash if the hash was edited.
workaround: Give the key's type a new `holdfast_tag` when you change its order or hash.
tests: [`an_edit_of_a_comparison_that_concerns_few_keys_is_refused`](../../crates/ffi/tests/suite/containers.rs)
---
# edited-order-misses: a map with an edited comparison or hash missed its keys

**Fixed where a sample of the keys shows the change. The rest is open.**

**Found by.** A model that used 0.4.0 from its documents alone. It was listed as a [limit](unseen-layout-change.md).

**How it showed.** After an edit of a key's `operator<` or `std::hash`, the next build found 12 and 0 of 100 stored keys.

**Cause.** A layout has the function's type, and the edit leaves that as it was.

| option | result |
|---|---|
| The pass hashes the function's code into the layout. | Reasoned. It differs between compilers, which may share a root, and after harmless edits. It also misses the functions that it calls in other files. |
| The layout has the function's answers for made-up keys. | Reasoned. Those may break a key's invariants, and crash a right program. |
| Opening a root walks to its containers. | Reasoned. It would follow pointers that a right program has left dangling. |
| **A process checks a sample of the stored keys when it first uses a container by key.** | Built, in `include/holdfast/stored_order.hpp`. |

**Fix.** The sample of a tree is its first 16 keys, which show how ties are broken, and its top 15, which come from all over its range. That of a hash table is its first 16, each of which must be found. The section throws `Invalid` if they disagree with the program's function.

**Cost.** Up to about 50 more nodes are read, at most 64 times for each type of container in a process. Later operations make one more call. Keys that no program can order otherwise, such as numbers and strings under the standard functions, have no check.

**Why the rest is open.** Only all the keys could show every change, and reading those at each start would fetch the whole container. A `priority_queue`, and a standard container with `holdfast::allocator`, are the library's own classes, and have no place for the check.

**Tests.** [edited_order.cpp](../../crates/ffi/tests/programs/cpp/containers/edited_order.cpp). `an_edit_of_a_comparison_that_concerns_few_keys_is_refused` is expected to fail.

**What a test of the fix found.** A model showed that an `insert` of a named pair, of a range or with a hint had no check, so 100 keys became 188. Those have it now, as have `emplace_hint`, `merge` and node handles; see [edited_order.cpp](../../crates/ffi/tests/programs/cpp/containers/edited_order.cpp).
And a bit-field or a packed field no longer compiled as a key, since the wrappers took it by a plain reference. They now take an lvalue as const; see [odd_types.cpp](../../crates/ffi/tests/programs/cpp/containers/odd_types.cpp).
