---
status: fixed
---
# py-shuffle-loses-structs: swapping two structs stored one of them twice

Found by a model testing the clients. `random.shuffle` of an array of 20 structs committed with 11 different ones left.

**Cause.** As in NumPy, a struct that is read from an array means its place. In `a[i], a[j] = a[j], a[i]`, the second store reads what the first has written. The reference said to copy first, but nothing enforced it.

**Fix.** A store marks each live object that it overlaps, unless it was made through that object or a part of it. Storing a marked object is refused.
Those are the cases in which a list's element or slice would have kept its old contents, so that a program may mean either. A dict of some fields counts as setting those, and a struct's own record as changing it.

| other option | why not |
|---|---|
| Copy at each read | It fetches every struct whole. |
| Store a marked object's old bytes | A program that means the place, as in NumPy, would get a wrong answer instead. |
| Mark only for objects and lists, and search at most 100 live objects | That was the first fix. A model reading it lost structs by records, dicts, fields of replaced structs, and rotations of slices. A model testing the clients found that it also refused a span that had only been filled (py-filled-span-refused). The live objects are now indexed by size and address. |
| Spare every slice that encloses the one stored through | A model reading that lost half an array by `front[:], n[3:] = n[3:], n[:3]` (py-equal-slice-loses-half). A slice now knows which it was cut from. |
| Count a span that another fills as replaced | It [refused right programs](py-span-from-span-refused.md), first where a `holdfast.copy` had filled it (py-span-from-copy-refused). |

**Cost.** About 10 µs for each struct that is read from an array or stored whole, on a busy machine. Some stores that were meant as in NumPy are refused, and must read the object again.

**Tests.** `test_a_swap_that_would_lose_a_struct_is_refused`, `test_no_form_of_swap_or_rotation_loses_a_value` and `test_an_object_that_was_only_changed_can_be_stored`.
