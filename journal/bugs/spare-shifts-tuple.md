---
status: fixed
---
# spare-shifts-tuple: a new field moved its struct within a tuple, unnoticed

**Found by.** A model, in a check of the C++ and Python connectors of 0.4.0.

**How it showed.** `Leg {int from, to; Spare<16>}` lay in a `std::tuple<double, Leg, int>`, and gained a `double`. The new build was let in, read a leg from 11 to 22 as "from 22 to 0", and committed a write to the wrong field.

**Cause.** The field raised the struct's alignment from 4 to 8, which moved it by four bytes while the tuple kept its size. A tuple is opaque, and layouts recorded alignments only above 8. An `alignas(8)` or a change of packing passed likewise.

**Fix.** A tuple's layout has its elements' `alignments`, and the comparison works out their offsets. A class that `holdfast::Opaque` describes has them too, and there any change is refused, since nothing says where its parts lie.
If either layout is from 0.4.0 or earlier, the alignments of both are inferred from their fields. A root that builds of 0.4.0 share already [stays open to them](aligned-struct-refused.md). An `alignas` of 8 or less shows only once the root has been set or recorded by this release.

| option not taken | why not |
|---|---|
| Compare the alignments of all that any opaque type holds. | It refuses a `vector<Leg>`, or a tuple in which nothing moves. Those builds run side by side today. |
| Record `align` below 8 too. | Earlier releases compare that key, and would refuse unchanged programs. |

**Tests.** `a_new_field_may_not_shift_its_struct_within_a_class`, in [tests.rs](../../crates/holdfast/src/typed/layout/tests.rs), and the pairs `shifted` and `not-shifted` of [marks.cpp](../../crates/ffi/tests/programs/cpp/layouts/marks.cpp).

**Cost.** One more key in such layouts, which earlier releases ignore.
